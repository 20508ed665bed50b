# What quiet links' packets are for

## The problem

On 500 small machines a packet costs twice as much outside grano as in it. The goal was three quarters of 0.5.0's packets in `quiet-links`, and a packet in 7,000 instructions. **Both are missed, and `quiet-links` sends as many as before.**
Since links have had credit, packets for one-way messages had also risen by a quarter on those machines, and acknowledgements by an eighth.

## The count

Commit `437a3f4b` logs each datagram with its frames. These are 16 s of `quiet-links` on seed 53600, with 862 links, on four busy cores. A quiet machine sends about 60 fewer acknowledgements and 30 fewer repairs.

| A second | Sent | The least | What sets that |
|---|---|---|---|
| The program's calls and replies | 1,900 | 1,900 | A link carries two messages a second, so waiting merges nothing. |
| Its one-way messages | 200 | 200 | |
| A share's three steps | 300 | 300 | |
| Their copies | 305 | 305 | At 1% loss, any one step without its copy sets the p99. |
| The ledgers' calls and replies | 555 | 370 | Keepers must hear their home twice a second, and it writes 1.3 times. This is worked out, with the second keeper's entries waiting for its heartbeat. |
| Heartbeats | 360 | 260 | Each side must be heard every 2.8 s, or holders look for a keeper. |
| Acknowledgements of one-way messages | 80 | 0 | A lost one would then take 1.5 s, and not 0.25. |
| Of a share's first step | 70 | 0 | |
| Of calls that take over 8 ms, and of their replies | 115 | 0 | The same, for one such call in 50. |
| Of repairs, gaps, new links and notices | 125 | 0 | |
| Notices: breaks, credit and first echoes | 60 | 20 | |
| Repairs and probes | 80 | 35 | What is lost |
| Handshakes | 70 | 70 | |
| **All** | **4,220** | **3,460** | **The goal is 3,208.** |

So a transport that never acknowledged anything alone would send 0.81, and it would have a worse p99 for every message but a share.

The table leaves out 23 probes for 9,000-byte packets, which the kernel refuses. Reports count those as repairs, and take them from the handshakes.

| The same seed: 53600; 53604 | All | One-way and notices | Acknowledgements |
|---|---|---|---|
| `quiet-links`: `17d12099`, before credit | 4,295 | 261 | 417 |
| `cbb0bd26`, with it | 4,351 | 275 | 472 |
| `full-node`: `17d12099` | 3,360 | 176 | 332 |
| `cbb0bd26` | 3,371 | 187 | 315 |
| `4f6d84e3`, with the changes below | 3,346 | 175 | 305 |

Acknowledgements vary by 100 with the machine's load, so only the middle column shows the rise.

## The rise was credit

A host sent an Admit whenever a quarter of a link's window had been used, and for a link's first message. Behind a call that rides on the reply. Behind a one-way message it left alone, counted as one, and drew an acknowledgement.
A link's window is its part of 16,384. With the 30 links of a node here, that made 11 packets a second. With 200 links it is 82, so every twentieth message draws an Admit.
At 300,000 messages a second, of which 57% are one-way, that predicts 8,600 packets. The rise was about 11,000. No run on many machines has confirmed it.

## What was changed

Each row is a test on virtual time.

| Change | Before | After | Its cost |
|---|---|---|---|
| Credit joins any batch once a sixteenth is used. The first Admit waits for one too. | 17 packets for 400 messages | 0 | An Admit's 8 bytes, four times as often |
| A hand-off with no call, whose copy has been seen to work, is acknowledged by the next echo. | 20 acknowledgements for 20 | 0 | If both are lost it takes 1.5 s, and not 0.1. |
| So is a one-way message on a path that has proved clean. | 3 packets, with a heartbeat | 2 | The same |
| One lost heartbeat no longer quickens a link for a minute. | 63 packets in 30 s | 27, where 26 is usual | None on a short path. A long one is now [always kept fresh](bugs/10.31-repeated-outages.md). |
| A link with only a few datagrams at a time probes for a larger size once in 32. | 53 datagrams for 15 calls with replies of 2 kB | 45 | A message of 1.2 to 1.4 kB takes two datagrams for longer. |

**Trusting a copy needs evidence,** since a burst takes both. A memory of 30 s would not do: a node with few shares forgets each failure before the next, and would be late for all of them.
So a node counts. It trusts parity after 256 such datagrams in a row have needed no repair. If a part f fails, the part that is late is f·e^(−256f), which is never over one in 700.
A node of `quiet-links` sends five hand-offs a second, so most never get there in a run. One of the 500 machines sends 100.

## Results

`cbb0bd26` and `4f6d84e3` are both `--release`, on ten cores, while builds filled the others.

| `quiet-links` | Packets before; after | Share p99 excess before; after, ms |
|---|---|---|
| In turn, seed 53610 | 4,253; 4,262 | 3.9; **17.9** |
| 53611 | 4,221; 4,233 | 11.9; **23.3** |
| 53612 | 4,260; 4,248 | 3.1; **5.6** |
| Both at once, seed 53620 | 4,230; 4,198 | 4.2; 3.6 |
| 53621 | 4,231; 4,206 | 3.0; 3.0 |
| 53622 | 4,252; 4,239 | 2.6; 2.6 |
| For 100 s on four busy cores, seed 53603 | 4,312; 4,274 | 118; 96 |

That is 0.995 of the packets. All three pairs in turn had a worse p99, but their slow shares came in clumps, on unrelated nodes, as when the machine stalls. With both builds at once, so that a stall hits both, there is no difference.
A call's p99 is 54 or 91 ms with either build, by whether over 1% lost a packet on a long path. One call of the new build took 1.46 s, and none of the old took over 0.35 on those ten cores. That was not traced.

At 500 machines we expect about 5% fewer: 13,000 for credit and 14,000 for first steps, of 544,000. That is worked out, and not measured.

## What was not kept

Heartbeat rules were replayed on the logged traffic, with no delay or loss.

| A side speaks every | It echoes | The oldest lease | Heartbeats a second |
|---|---|---|---|
| 2.4 s, as today | 1.25 s after a stamp | 3.65 s | 336 |
| 2.4 s | When the other's lease is 3.75 s old | 3.75 s | 292 |
| The same, and acknowledgements count as heartbeats | | 3.75 s | 278 |
| The same | Never for its own sake | 4.8 s | 260 |
| 3.1 s | When the other's lease is 4.8 s old | 4.8 s | 210 |

The second saves 1% of all packets, but a lazy datagram's loss would be noticed a second later. The last saves 3%, slows every takeover, and spends the slack that 10.31 already lacks.

- **An echo that says how long it was held** would make leases fresher. It moves the fence by as much, so it is only a longer lease.
- **A hand-off and its copy in one write** would save a system call. A queue drops such a write whole, so the copy would protect nothing.
- **Probing for a size only after 32 datagrams, always,** made an end that pays for each datagram up to 11 s late, where the worst of 120 runs had been 5.1. Exempting links with many in flight then slowed a relay's smallest quota by 2%. So any burst or queue probes as before.
- **Counting only a second stale lease** missed an outage of 4 s that began just after an echo, and `a_link_that_has_had_trouble_keeps_time_in_hand_for_repairs` failed. Silence now counts too.

## A packet's instructions

A packet takes 12,500 in an incremental release build.

| Sealing and opening | The transport | A batch's header, hash and log, at both ends | A turn, and the harness |
|---|---|---|---|
| 2,150 | 5,000 | 4,200 | 1,150 |

The [earlier figure](cheaper-shares-and-packets.md#what-stands-in-the-way) of 4,300 for the cipher was for both of a call's packets. No function has over 600.
We shortened four of the transport's, for an estimated 300, which was not counted. The main job sends 40,000 packets a second, so reaching 7,000 would save about 2% of its cores, by estimate.

On a quiet node instructions are not the cost at all: a worker spends about 170 µs for each packet, on cold caches. Going to sleep and waking take a fifth of that, `sendmsg` 9%, and its three settings of timers 2.6%.
Reading its own CPU time took 1.4%, and a worker that mostly sleeps no longer does.

## What stands in the way

Four fifths of the packets are first sendings, copies, and heartbeats that a promise needs. What is left to try is in the ledger: its heartbeats and its second keeper's entries could share packets, for 4% of `quiet-links` and next to nothing on 500 machines.
