# A restored tenant is served only after a census

**The problem.** A restored ledger, `tenant restore` and `tenant force` each serve a tenant without the word of its last home. Each asked the nodes in its own list, and each had its own idea of whose silence to ignore.
So a missing or old fleet file gave a tenant two homes ([2.60](bugs/2.60-restore-gives-two-homes.md)), and so did either kind of force ([2.79](bugs/2.79-force-passes-a-silent-home.md), [2.80](bugs/2.80-any-force-waives-the-roll-call.md)).

**The decision.** All three need a `Census`, and only `fleet/census.rs` makes one. Each answer carries its sender's list, and every node in any list must answer.
A fleet that is configured and missing is unknown, not empty. A force excuses only the nodes that the operator has given up on, and only their silence.

| Option | Verdict |
|---|---|
| Refuse to start without the fleet file | A machine that is rebuilt from its key and configuration catches up from its keepers, and needs no census. It cures no old file either. |
| Believe the seeds' notices | If both ends of a move are restored, the source has the only copy, and a notice would displace it. |
| Record in the ledger that it has a fleet | The backup may be older than the fleet, and a drill would have to wait. |
| Let a ledger's force excuse nobody | An operator whose keepers are gone would have to say so twice. |
| **Ask the union of all lists** | Chosen. |

**Cost.** Each answer had the whole list, about 50 bytes a node, and now has [its fingerprint](membership-without-a-master.md#a-tree-that-moves-little). One node that still lists a retired one blocks restores, and the refusal names both.
A recovery may need a second force. A program that calls `set_fleet` only after its start must say `expect_fleet`.

**Limits.** A tenant can still get two homes if it lives on a node that the operator has given up on, or that no answering node lists. Existing double homes are not found, since nothing knows whose writes should win.
