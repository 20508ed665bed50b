# 2.91: a bequeathed removal does not drop a restored copy

**Found by** a model trying to break the fixes of retirements and restores.

**How it showed.** A was backed up. Carol moved to B and was removed there, and B retired. After A's restore her copy stayed `arriving`. After a force while a seed was down, that seed refused her good ticket whenever A was down.

**Cause.** The roll call takes the heir of 2.66's fix for the copy's source, but `outcome` ignored bequests. A force then excused that source if it was silent.

**Fix.** That of [2.92](2.92-force-drops-newer-copy.md): an inherited removal counts like a ledger's own, and a force of a restored copy excuses nobody. The roll call also prefers a removal to a forwarding address with the same count, which may name the retired node.

**Tests.** `a_bequeathed_removal_drops_a_restored_copy` and `a_force_waits_for_the_heir_of_another_lines_removal_and_undoes_that`, in `moves/tests/retiring.rs`.
