# 2.47 A home that was put back behind a keeper of 0.2.0 that has yet to join cannot be forced on

**Found by** a model trying to break the fix of [8.15](8.15-joining-keepers-stop-writes.md).

**How it showed.** The home's whole disk was put back to a snapshot while keepers of 0.2.0 copied it. It asked for a force, took it, and then waited for a keeper for ever. Keepers of this release pass.

**Cause.** The keeper has the best log, so it must begin the new history, and 0.2.0 does not see that writes were lost.

**Open.** By reading, upgrading or emptying the keepers ends it. Having the home begin from its own records was rejected: it would drop writes that a keeper holds, for keepers of this release too.

**Test.** None, since it needs 0.2.0's program.

**Closed** in 0.4.0, by [a history for each start](../starts-alone.md).
