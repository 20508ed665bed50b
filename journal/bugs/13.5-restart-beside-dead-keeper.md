# 13.5 With one keeper dead, a restarted home served nothing

**Found by** a model comparing the documents with the brief. It is fixed for a clean stop and [a crash](../pledges.md), and open for a power cut.

**Cause.** A member cannot tell that its disk is old. If it is, the only other holder of a write may be the silent member, so every start heard both others.

**Fix.** A member that stops cleanly tells one other its history, vote and last entry. That one keeps the word in memory, for the next run of the stopped member and no other. If the disk matches it, nothing was forgotten, and the start needs only a majority.
It is left with one member because every later start must use it up. With both, a start that heard only one would leave the other's word good for a rollback.

**Why not after a crash.** Say the home and keeper A acknowledge a revocation that B lacks, A dies, and the home's machine is put back to a snapshot. The home and B then see just what they would see had the home crashed before the revocation. Going on in one case is going on in both.

| Considered | Why not |
|---|---|
| Trust the seal and the witness | A snapshot of the machine has both, and keepers are what is promised to catch that. |
| Have B note that A is dead, and the home promise to count only B | If A was only cut off and B then dies, two sound members are stuck. |
| Go on, and close every grant | It could drop acknowledged writes that A still holds, with nobody asked. |

It does not help that A has long been silent, as in the expected failure. Say A comes back just as B is cut off. Two sound members then run, so they must serve, and they acknowledge a revocation. A dies, and the home is put back to a snapshot from before A's return.
B has seen A silent throughout, and the home silent for a while, as in a power cut. So a fix must revive that ticket, or stop two sound members from serving.

**Cost.** A stop takes one more round trip, and at most 0.5 s. Protocol 5.

**Tests.** `grano/tests/durable/keepers.rs`, `a_home_that_was_stopped_beside_a_dead_keeper_comes_back`. In the ledger's simulation: `beside_a_dead_keeper_either_other_member_comes_back_from_a_clean_stop`,
`random_faults_among_clean_stops_lose_nothing`, and `rollback_to_a_clean_stop`, which fails without the rule `OneHeir`. The expected failure now kills the home.
