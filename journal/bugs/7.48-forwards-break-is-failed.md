# 7.48: behind a facet, `retry` and `Stream::resuming` give up

**Found by** a model checking clients' records against the promises.

**How it showed.** The node of a facet's target was stopped for 30 s. A log's reader and a keyed call in `retry` both ended with `Failed`, while a direct client carried on.

**Cause.** `Forward::fail` turns the target's break into `Failed`, and `Setbacks::outlast` takes two of those in a row for the method's own error.

**Fix.** That `Failed` carries a mark, through further facets, on the wire and into both clients. `retry` and `Stream::resuming` treat it as a break.
A method that returns such an error as its own loses the mark, since a keyed method's saved error would otherwise be asked for again for a day.

**Rejected.** A new kind would reach programs that match on `Failed`, as the manual tells them to. `OutcomeUnknown` would say that the caller's own reference has ended.

**Cost.** One byte in each error. If a facet keeps a broken reference for good, `retry` now tries for its whole day, as it does for a dead host. OCapN has no place for the mark.

**Test.** `a_retry_outlasts_an_outage_behind_two_facets_but_not_a_methods_own_error`.

**Python dropped the mark,** as a tester found: it rebuilt each reply's error from its text. It now copies it. The test is "an error keeps its mark of a lost forward", in both clients.
