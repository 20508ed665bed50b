# 3.1171: a queue in another order passed for a repeat

**Found by** a model testing posts and moves, as it tried the fix of 5.920, which caused it. No release had it.

**How it showed.** A keyed call whose `VecDeque` or `LinkedList` came in another order got the first call's result, and did not run. It should have been `Invalid`.

**Cause.** One macro reads every collection but `Vec`, and marked each as a set.

**Fix.** One function says which types are sets, for grano's reader and for serde's.

**Test.** `order_matters_for_each_type_that_keeps_it_whoever_reads_it`.
