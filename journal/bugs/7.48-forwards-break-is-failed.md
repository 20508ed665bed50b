# 7.48: behind a facet, `retry` and `Stream::resuming` give up

**Found by** a model checking clients' records against the promises.

**How it showed.** The node of a facet's target was stopped for 30 s. A log's reader and a keyed call in `retry` both ended with `Failed`, while a direct client carried on.

**Cause.** `Forward::fail` turns the target's break into `Failed`, and `Setbacks::outlast` takes two of those in a row for the method's own error.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/resuming_ends_behind_facet.rs`. A fix needs a mark on the error, on the wire and in the clients.
