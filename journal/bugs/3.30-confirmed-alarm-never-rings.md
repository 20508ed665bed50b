# 3.30: a confirmed keyed call's alarm never rang

**Found by** a model testing saved state.

**How it showed.** A guest reached an object through a share on another node, which was killed. She set an alarm by a keyed call under `grano::retry`, and got `Ok`. Nobody was revoked, and the alarm was undelivered.

**Cause.** The save asks the sharer's node for its grant's lasting name, and gives up after 5 s. That was told only to the waiting caller. The key's receipt still said `Ok`, and `retry` repeats after one `Failed`.

**Fix.** A key's receipt is the answer that its first caller got. The failure is a `Verdict`, which is written over the receipt in the batch that makes the save take effect. In a large save that is not the first.
The first caller and every repeat that comes meanwhile hear the verdict once the save has committed.

**Rejected.**

| Option | Why not |
|---|---|
| Undo the turn | That unloads the object, so any guest with a silent node could break everybody's references. |
| Answer early repeats with `TimedOut` | They would fail although no node had. Their replies wait for the same commit anyway. |

**Cost.** The first caller hears after the commit, not before it.

**Still open.** The alarm itself is undelivered: it falls back or is listed, and its caller is told. An outage of a node whose share still stands should only delay it.

**Test.** `a_keys_repeats_are_told_of_its_alarm_as_its_first_caller_was`.
