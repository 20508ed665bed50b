# 1.41 Dated terms hid a home that was put back to an earlier release

**Found by** a model trying to break the fix of [1.39](1.39-put-back-before-keepers.md), which caused it. It was never released.

**How it showed.** A lone node of 0.3.0 was upgraded and given keepers. Its disk was put back, with the old program, and it went on alone. Upgraded and given them again, it set aside what it had confirmed. 0.3.0 alone stops there.

**Cause.** The fix took the clock's milliseconds as the term. The keepers had joined in such a term, which the old program's count of starts never reached.

**Fix.** A term has both: the wall clock's seconds, and in its low 12 bits the count that it would have been without them. The home stops if either shows that it has run since.

| Considered | Why not |
|---|---|
| Stop every home with an undated term beside keepers with a dated one | A plain old disk from before the upgrade would need an operator. |

**Test.** `a_home_that_was_put_back_to_an_earlier_release_and_went_on_alone_stops`, in `grano-ledger/src/sim/histories.rs`.

**Cost.** The count goes round, so an old disk from before keepers needs a force if it is over 2,047 elections behind their latest change.
