# 1.42 Keepers of an earlier release take their records for a restored home's

**Found by** a model trying to break the fix of [2.50](2.50-keepers-cannot-give-way.md). Dated terms ([1.39](1.39-put-back-before-keepers.md)) made it likely: before them it took more starts alone than the home had made with the keepers.

**How it showed.** A home was put back to before its keepers joined, went on alone, was restored from a backup that it took alone, and was given them again. They ran 0.3.0.
In three runs of six both panicked and exited. In the other three, forcing them set the home's records aside. If the home is forced on instead of restored, they never join. Keepers of this release pass.

**Cause.** A keeper follows a later history if its last entry is not after the one that the history began from. That entry has a dated term, and the check of the date that 2.50 added runs at the keeper.

**Open.** Upgrading or emptying the keepers first avoids it. Both ways out were judged on paper, and neither was built.

| Considered | Why not |
|---|---|
| Record that entry without its date | Keepers that had only begun to copy would then stop and need a force, where now they set their copy aside. |
| Undo dated terms | That brings back 1.39, a silent loss that needs no restore and no older keeper. |

**Test.** None, since it needs 0.3.0's program.

**Closed** in 0.4.0, by [a history for each start](../starts-alone.md).
