# 4.1173: a giver whose lane was shut made open certificates

**Found by** a model testing posts and moves.

**How it showed.** A holder handed on what he had through a moving tenant's share. Each recipient had a message accepted, and about 50 of 150 never started. They were counted.

**Cause.** Only a session that was shut marked its certificates, and a gate shuts only a lane.

**Fix.** So does a lane that is shut for a gate. [The rule](../being-shut-travels-with-a-gate.md) gives the cost.

**Test.** `nothing_that_is_accepted_behind_a_leaving_gate_is_lost_by_whatever_way_its_reference_came` in `tests/durable/following/mixtures.rs`.
