# The brief's load on a thousand machines

## The question

Does `federation` hold on 1,000 small machines, in three regions with 1% loss, with no bystander error or broken reference, also through faults and at twice the load?

One machine cannot say. There each node has a dozen busy links, and here it has hundreds that carry two messages a second. Each packet costs about 70 µs outside the process, on the node's only core, and one share in seven meets a stranger.
Fewer machines have fewer links and strangers: 90 passed with a build whose successor, `c7a24b3`, failed on 1,000. `832e36d` passed there, but its pieces have since been rewritten beside a new mailbox.

Twelve machines come first, only to rehearse the scripts.

Only 500 machines could be had, then and again before the release, so that question stays open. They can answer a smaller one: does each machine's part of that load hold among hundreds of quiet links, also through faults, and does the whole load fit on half the machines?

## What 500 showed

`0b396fee`, which has link locks and workers, ran seeds 9311 to 9313. [scale.md](../docs/scale.md) has the method and the table. All three runs were valid, with no bystander error or broken reference.
A round trip within a region was 3 ms, where the workload assumes 2, and the difference counts as excess.

| p99, ms | Half the load | With faults | All of it |
|---|---|---|---|
| Excess: all; in a session; with none; on a new link | 51; 45; 54; 73 | 40; 25; 46; 63 | 84; **105**; 60; 88 |
| To Bob; to his reply | 17; 45 | 12; 37 | 32; 58 |
| Mint; open; revoke | 307; 344; 340 | 274; 279; 319 | 520; 590; 565 |
| Shares on a new link, and their median excess | 9.6%; 29 | 8.1%; 26 | 5.0%; 28 |

| A second | Half the load | All of it |
|---|---|---|
| grano's packets; the tunnel's device | 298,000; 410,000 | 536,000; 680,000 |
| Of grano's: upkeep; parity; acknowledgements | 31,000; 35,000; 19,000 | 41,000; 69,000; 32,000 |
| A one-core machine's busy time: median; most | 0.23; 0.56 | 0.34; 0.64 |
| The most that a host took from one | 0.55 | 0.59 |

- The run with faults looks better only because it leaves out more of the farthest region, which was paused. That is a reading, not an experiment. Its victims recovered 5 and 6 s after each fault's end.
- **The goal of bare UDP's p99 is missed:** that was 18 ms on the median machine, and 15 to 25 on four in five. The tunnel takes about 25 ms to open a path, which would explain a new link's median. No experiment has traced the rest.
- **1,000 machines would probably miss the goal of 550,000 packets.** Twice the half load's count is 596,000, and links would be quieter still.
- Under the whole load, four of the five slowest shares were of objects on the busiest node. We did not record whether its further workers joined.

`c7a24b3` on 1,000 machines had a p99 excess of 487 ms, 11,329 errors and 5,518 broken references, and with faults 3,506 ms, 29,996 and 19,834. Those were other machines, and twice as many, so this is no like-for-like gain.
