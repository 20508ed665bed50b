# 4.1172: another node's object that was fetched just before the cut came open

**Found by** a model testing posts and moves.

**How it showed.** The last call of a hold returned another node's object. Its caller had every one-way message accepted, and none started. They were counted.

**Cause.** The certificate named a gate that was shut, and was open itself. Its host waited for a loan, and the move had stopped lending.

**Fix.** A crossing that names a shut gate is shut, and so are its certificate and its host's promise. [The rule](../being-shut-travels-with-a-gate.md) gives the cost.

**Test.** `nothing_that_is_accepted_behind_a_leaving_gate_is_lost_by_whatever_way_its_reference_came` in `tests/durable/following/mixtures.rs`.
