# 3.30: an alarm never rang if a sharer's node was silent when it was set

**Found by** a model testing saved state.

**How it showed.** A guest reached an object through a share on another node, which was killed. She set an alarm by a keyed call under `grano::retry`, and got `Ok`. Nobody was revoked, and the alarm was undelivered.

**Cause.** The host knew that share only by a gate's name, which lives in its maker's memory. The save asked the maker for a lasting name, and gave up after 5 s.

**Fix.** The lasting name comes with the gate, in the frame that opens it. No method starts through a gate before that frame, so a turn never has to ask anybody.
This deletes the wait, the alarm's second record, and the writes that queued behind it. A guest with a silent node can no longer delay other callers' replies. Alarms of format 5 are read as they were.

**What failed.** The first fix only made the key's receipt say that the alarm was lost. It avoided a change of the protocol, and left the loss. It is gone too.

| Option | Why not |
|---|---|
| Go on asking | A maker that restarts has forgotten the gate's name, and so has a host that restarts. |
| Ask at the first call through the gate | That call may be the one that sets the alarm. |
| Undo the turn | That unloads the object, so any guest with a silent node could break everybody's references. |

**Cost.** Open carries the ledger's address, a few hundred bytes, which both nodes keep while the gate is held. Each such alarm counts those against its turn's 4 MiB.

**Tests.** `one_that_is_set_while_its_sharer_is_silent_lasts_as_long_as_her_share`, `a_keys_alarm_rings_once_though_its_sharer_is_silent`.
