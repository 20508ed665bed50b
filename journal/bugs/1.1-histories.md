# A backup or an old disk of another history joined the group

**Found by** models testing the operator's tools and the ledger, in five ways.

**How it showed.** A site was restored from Monday's backup, and one member later got Tuesday's. Or the machines started empty
before the restore. Acknowledged lines vanished and revoked tickets worked, while every node said ready.

**Cause.** Nothing named a ledger's history. Raft matched entries of two histories by term and index, and any log vouched for any other.

**Fix.** A history has a random name and lists its ancestors, with the last entry that it took from each. Every message carries the
name. One function of the members' reports, in `group/verdict.rs`, says who joins, gives way, stops or begins a new history.
[ledger.md](../../crates/grano-ledger/README.md#histories) has the rules.

| Choice | Why |
|---|---|
| The member with the best log begins the history, even if it is running and another was forced | If each member that decides made one, three restored members would make three. A name hashed from the reports would repeat when the same backups are restored twice. |
| The history's first entry marks the records stale | Whoever serves it has that entry. No member has to remember a doubt on the group's behalf. |
| A doubted member of the same named history keeps its log | The plan was a full copy for every doubted member. But that log is a prefix of the group's, and may be one of only two copies of a write. Unnamed records do get the full copy. |
| Records are set aside as a backup file | Rows left in the store would be of no use to an operator. |
| A later history that exists only as a backup supersedes nothing | It may be a drill's, in which a tenant was removed. Both sides stop. |

**What went wrong on the way.** The random disasters found three faults in the first design. A replaced keeper and its successor each
began a history, because neither asked the other: a member now hears everyone that any report names before it begins one. Two histories
with different keepers each had a majority: a rival's silent members now count for it. And a report that was never refreshed kept a clash alive.
The trial of the upgrade on three processes showed a fourth: groups that set records aside at once chose one file name, so each name now has its home in it.
A tester of the fix found a fifth. Keepers that an earlier release had forced out shared the unnamed history with their home, and were taken back
with their own records. Unnamed records are now set aside whenever their holder is added to a group. Replicas that an earlier release let differ
within one membership cannot be told apart: emptying the keepers, one at a time, makes them the same again.

**Cost.** Format 3 and protocol 4, so the upgrade cannot roll. Setting records aside needs room for a copy of them.

**Test.** `grano-ledger/src/sim/disasters.rs`, and in `sim/histories.rs` the first three tests and `keepers_that_an_earlier_release_forced_out_keep_none_of_their_records`.
