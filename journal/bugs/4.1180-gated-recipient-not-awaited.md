# 4.1180: a move did not wait for the recipient of a hand-off through its gate

**Found by** a model that was fixing 4.1171, by reading and then with a random test.

**How it showed.** A recipient who took a second or two to reach the object's host lost all that he had sent meanwhile. It was counted.

**Cause.** A move waited 4 s only for those who had been handed its own tenants' objects.

**Fix.** The giver [recounts](../being-shut-travels-with-a-gate.md#earlier-hand-offs) her open certificates with their host, and the move waits for that. The same entry gives the cost.

**Test.** `nothing_that_is_accepted_behind_a_leaving_gate_is_lost_by_whatever_way_its_reference_came` in `tests/durable/following/mixtures.rs`, in the streams whose sender is late.
