# 2.905: a copy of a stopped node's folder acts as that node (open)

**Found by** a model reading the manual's caveats.

**How it shows.** An operator copies a stopped node's folder elsewhere to look at it, and starts the copy. It dials the real keepers, catches up, and serves the tenants. Its alarms ring and its posts leave. With keepers nothing is lost, since to them the node has changed its disk.

**Cause.** The folder has the node's key, which is all that makes a node.

**No fix is possible.** The manual promises that just these files become the node:

| The operator | Must |
|---|---|
| copies the folder of a stopped node to a new machine, corrects its address, and starts it | get the node, which the [fleet](../../docs/operating.md#addresses) then finds there |
| or an orchestrator starts it on a copy of its volume, with nobody at hand | get the node, which catches up |
| does either, and means only to look | get something that dials nobody |

The files, the machine and the network are the same in the last row as in the first two. Only the intent differs, so the operator has to say it, as `dial = "nobody"` and `restore --drill` do. A copy beside a node that *runs* is refused, since that can be seen.

| Option | Why not |
|---|---|
| A copy dials nobody until an operator confirms it | A node whose volume is restored would no longer catch up by itself. And a copy of a whole disk cannot be told from the disk. |
| Refuse a copy whose original is still at its path | It covers only one machine, and there it also refuses a move to another disk. |
| Keepers refuse a new address | Every machine that moves would need a step at each keeper, and the copy's posts would leave all the same. |

**Test.** `copied_folder_dials_out.py`, an expected failure.
