# A member that lagged vouched for a lost majority

**Found by** a model testing the operator's tools, and one testing the ledger.

**How it showed.** A ticket was revoked while one keeper was down. The other two were then restored, or damaged, or one was emptied and one was gone. The ticket worked again, with no grant closed.

**Cause.** One member with a log of its own was enough to vouch. A repaired member counted as lost only until its first entry came, and a restored one dropped its doubt before it had caught up.

**Fix.** A majority must vouch. Silent, empty and doubted members do not. The doubt is stored with the entry that ends it, so a crash neither drops nor prolongs it. A floor is lowered only while a majority vouches. A keeper that is about to be added learns from the leader that it is new, and needs no doubt. The cost: with two members empty, the group now waits for a force and then closes its grants, even if the third had everything.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_member_that_lagged_does_not_vouch_for_an_empty_one_and_a_silent_one` and `a_member_that_is_half_repaired_vouches_for_nothing`, and the counterexample `restore_beside_a_member_that_lagged`.
