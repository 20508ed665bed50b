# 9.15: a giver whose barrier never opened held up other shares

**Found by** the simulator, during [the work on claimed identity](../claimed-identity.md#a-giver-who-never-finishes).

**How it showed.** Every share of an object by one holder waited 30 to 40 s, if that holder also had a copy from a giver whose earlier messages never came.

**Cause.** A share waited for messages on promises that a witness had confirmed to be the same object.

**Fix.** None was needed now. The protocol no longer has witnesses, and a barrier covers only the giver's settled references.

**Test.** `a_copy_that_waits_at_its_barrier_holds_up_no_share_of_an_equal_reference`, in `grano-sim/tests/races/hand_offs.rs`, stages it. The share works within 0.2 s while the copy still waits.
