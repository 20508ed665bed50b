# A node that is behind answers at once

## The problem

On 1,000 machines the call p99 was 373 ms, on paths of at most 50. A call to or from a node that is behind waits for that node's [hold](full-nodes.md) twice: once as a call, and once as a reply.
The second wait buys less. Calls that were held together are answered together anyway, so a held reply can merge only with calls in the other direction.

## The options

A model of 300 links with uneven rates, of about three calls a second each, compared rules at equal packets, since the node sets its hold to meet a budget of those. Cells are the p90 of that node's calls in ms, interpolated between holds.

| Replies leave | At 1,290 packets a second | At 1,115 | Fewest packets, at a hold of 256 ms |
|---|---|---|---|
| After a whole hold, as before | 240 | 340 | 904 |
| A hold after the link last sent | 202 | 311 | 1,005 |
| After 8 ms, always | 188 | 283 | 1,083 |
| **After 8 ms, but once in a hold** | **187** | **271** | 1,056 |

A reply takes the link's waiting calls along, whose replies would take more. So "always" would let a busy link undo its hold.
The last column is why replies do wait again as the hold nears its limit: from 192 ms on, and fully at 256.

It needs no knowledge of batches. A call already asks for its acknowledgement in 8 ms, and an acknowledgement already takes waiting output along. The hold no longer puts that off.

## Measured

`full-node` at its high load for 35 s, with cheaper packets. Each pair shared four cores of a loaded machine. No run had an error or a broken reference. Commit bbc4ea4e has the switch.

| µs a packet; seed | Call p99, before; after | Share p99 excess, before; after |
|---|---|---|
| 500; 1 | 242; **180** | 58; 60 |
| 500; 2 | 240; **205** | 66; 48 |
| 570; 3 | 512; 483 | 184; 147 |
| 570; 4 | 397; 410 | 59; 68 |
| 800; 1 | 516; 520 | 41; 35 |

So it gains 15 to 25% while the hold has room, as the model said, and nothing near the limit. An earlier try, 8bdfcb62, was judged only at the limit.
