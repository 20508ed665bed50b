# A home with no keepers begins a history at every start

**The problem.** Raft takes two entries with one term and index for the same. A home with no keepers hears nobody, so after its disk is put back it wins the same terms again and writes other entries under the same ids.
When it then meets keepers, somebody must tell a plain old disk, which should catch up, from one that has confirmed writes since.
0.3.1 put the wall clock in the term for that. It took four rules in the verdict and left [1.39](bugs/1.39-put-back-before-keepers.md), [1.42](bugs/1.42-older-keepers-follow-a-restored-home.md) and [2.47](bugs/2.47-force-beside-an-older-keeper-to-be.md) open.
With the clock an hour back, the script of 1.39 lost a confirmed write on d110e4e.

**The choice.** Every such start branches the history, with a random name and no stale mark. So all that a history holds from a time with no keepers came from one process, and comparing ids is sound again.
A lone home gives way unasked only if its history is one of its keepers' ancestors, and its log ends within what they inherited.
The rule sits where a member may stand for election, and not in the start, since a log can also turn out to have no keepers later.

| Considered | Why not |
|---|---|
| Keep dated terms | No fix is possible: with the clock back, nothing on that disk is new. |
| Random terms | An epoch has 44 bits for its term, and terms must grow. |
| A second list of starts beside the history | Copies and logs of different starts would still exchange entries, so each of the four rules would stay. |
| Stop every lone home that meets keepers | A plain old disk would need an operator. |
| List the last 1,024 starts | A history travels in every report, which is not sent in parts. At about 25 bytes each that is 25 KB, for ever, after one crash loop. With 100 it is 2.5 KB, and an older disk costs only a force. |
| Put those ancestors in the witness too | It would close every grant when a home that had merely been started alone is forced to give way, but only if the snapshot was from the very run in which its keepers joined. It would also add two synced files to every start. |

**What the plain rule got wrong.** Three things, all found on paper before the code ran.

- A home that went on from a snapshot of the run in which its keepers joined is their *heir*, and heirs outrank. The home would have gone on serving revoked tickets while its keepers stopped. So a home that left its keepers' line by nothing but starts stops itself, and they ignore it unless it was forced on.
- What a keeper was sent before it joined is now of another history after each restart of the home, and would have asked for a force. It gives way unless it is ahead of the home.
- An empty entry begins the history, and not a new list of members. The id of the old list is what shows that an earlier release had forced the home on alone.

**Records of format 4.** Their histories are not *exact*: ids may repeat. A lone home with such a history stops beside keepers that have joined, even if it is a plain old disk.
Their branches do not say whether the log that they went on from had keepers, so no keeper follows one with its records. That costs a force only if the upgrade comes in the middle of a recovery.
Terms of 13 digits count on from where they are. 1.42 and 2.47 needed a running keeper of an earlier release, which protocol 6 rules out. The same data, upgraded, is in the tests.

**What it costs.** One more synced write at each start with no keepers. One case that the clock decided now needs an operator: a site is restored from Monday's backup and given keepers, and then the home gets Tuesday's disk back.
That disk is, byte for byte, one that went on alone after the restore. Restored from a backup, it still gives way unasked.

**What showed it.** `sim/alone.rs` has the scripts, and a random one that checks both directions against its own record of which snapshot came from which. It passed 1,260 seeds, as did the four older random runs.
Without the rule `OwnHistory`, `rollback_to_before_the_keepers` loses a write. On real processes, the script of 1.39 now stops the home, also when d110e4e wrote all three disks with its clock back.
The one failure on the way was the test's own: it rewrote one history into format 4 in two ways.

**Saying why.** On three nodes of d110e4e, a home that was upgraded alone said only that a keeper served its tenants, and the reason was in its log. Now the phase carries the last refusal, and `/readyz` names a serving keeper only while there is a leader.
