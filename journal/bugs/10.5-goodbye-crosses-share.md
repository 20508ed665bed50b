# 10.5: an idle link's Goodbye crossed a share

**Found by** a model looking for counterexamples to the design, and then by a sweep in the simulator.

**How it showed.** A share that was redeemed just as its link ended, after 600 idle seconds, failed as *outcome unknown* with no fault.

**Cause.** One side ended the link unasked, while the other's new work could be on its way.

**Fix.** The link [ends by agreement](../../docs/protocol.md#an-idle-link), as in commit 832e36d. We looked for something smaller, but no exchange lets both sides forget a link while either may write to it. Somebody must hold new work, and be able to move it.

| Option | Why not |
|---|---|
| Send the failed work again | It may have run. |
| The proposer's new work opens a second link | If the other side has new work on the first, one object has two lanes, and a barrier covers only one. |
| Keep the link for a while, in case | The race comes back at the end of that while. |
| Keep it for ever, without heartbeats | A restart of the other node then fails the next share. |

Two things differ from that commit. A deadline in work that waits stays on its sender's clock, since the new link may lead to another process. And Start is read before a batch's history is checked. Otherwise the first batch looked as if it were behind a long gap, and waited for ever.

**Cost.** Three new frames in protocol 5. Work that meets a proposal waits for a round trip and a handshake. From 14,336 links on, idle ones end after 1 s.

**What is left.** A node that reaches 16,384 links all the same drops its idlest one unasked.

**Tests.** `grano-sim/tests/races/idle_links.rs` sweeps new work across the end in steps of 40 ms. A third of the simulator's seeds now end idle links at once.
