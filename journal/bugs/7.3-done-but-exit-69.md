# 7.3 A command exited with 69, and had happened

**Found by** models testing the operator's tools and the ledger, and one that checked a record of requests.

**How it showed.** During a drain, about one `tenant add` in twenty said that it certainly had not happened, and the tenant existed. `object create` did the same.

**Cause.** Each committed its write, then found that its term had ended, and gave the `NotDelivered` that is meant for work which has not begun. `delete` and the reopening of many grants had the same fault between their steps.

**Fix.** All such work runs under `Services::finish`, which now turns that kind into `OutcomeUnknown`. Waiting for a term comes before it, and still gives `NotDelivered`. Reopening does the same once it has begun.

**Test.** `a_creation_that_has_committed_when_its_term_ends_is_not_denied`.

**Cost.** A command whose term ends just before its first write exits with 76, where 69 would have been true.
