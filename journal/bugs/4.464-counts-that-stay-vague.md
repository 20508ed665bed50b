# 4.464: some counts after a planned cut stay vague

**Open.** The manual says that the count after a stop or a move is exact unless the host had forwards on their way. [The fix of 4.97](4.97-first-count-is-vague.md) left two more exceptions, and the outside check meets both.

| Run | What it saw |
|---|---|
| Backlogs, a grace of 0.3 s, rolling stops, seed 54031 | 13 of 217 counts, all at tenants of nodes. One `flush` after the break said 292 unconfirmed, and earlier ones said 45 ms later that those had not started. |
| All kinds of fault, seed 54022 | A client's link healed 0.2 s before a move's cut. Her flush said 74 not started and 40 unconfirmed, and none of her 113 missing messages had started. |
| Faults during moves, with accounts, seed 54013 | 47 of 207 counts. Their record was not kept. |

No total was too low in these runs.
