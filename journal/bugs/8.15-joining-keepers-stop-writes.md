# 8.15 Writes stopped while a node's first keepers copied its ledger

**Found by** a model testing the operator's tools.

**How it showed.** A node with 800 MB was given keepers. No write ended for 11 s on a fast disk, while `/readyz` said 200. With 150 ms syncs, and bug 8.14, writes failed for over two minutes.

**Cause.** The keepers joined as voters, so no write had a majority until one had the whole copy.

**Fix.** The home first sends them what it has committed, in rounds, and goes on alone meanwhile. It adds them once a round takes under 0.5 s, or is no shorter than the last.

**Rejected.** Raft's learners. They are sent entries before the home has synced them, so after a power cut the best log could be one that cannot be elected.

**What the fix needed.**

- A home that is put back to a snapshot can now be behind a keeper that is no member. It waited for ever for a leader. It now says that writes are lost, and a force goes on from the keeper's records.
- An existing test failed: a keeper that had the copy said that it was in step before it had the entry that adds it, and the loss of the home's disk then needed a force. A keeper's goal now includes the latest change of members.

**Tests.** In `grano-ledger/src/sim/slow.rs`: `writes_go_on_while_the_first_keepers_copy_the_ledger`, `a_power_cut_while_the_first_keepers_copy_the_ledger_needs_no_force`
and `a_home_that_is_put_back_behind_a_keeper_to_be_can_be_forced_on_from_that`. The script that was the expected failure passes.

**Cost.** Writes during the copy are on the home's disk alone, as they were before it had keepers. The keepers join only when the slower has its copy, or has failed.
