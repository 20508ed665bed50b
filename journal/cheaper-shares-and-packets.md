# Cheaper shares, packets and references

## The problem

`brindlewood` took about 7 cores, where the roof is under one. The goals were a share in 50,000 instructions, a packet in 7,000, three quarters of the packets on quiet links,
and the memory that 0.5.0 took. **The first three are missed by far, and the fourth is met in part.**

A profile of the load, with a quarter of the objects, is flat. It has the kernel at 21%, the protocol at 18%, the vat at 14%, the generator and checker at 8%, the ledger at 7%, signatures at 6% and the transport at 3%.
The hottest single instructions all wait for memory, and none has 1%.

## Counts that repeat

The same program counted 12,489 to 12,641 instructions for a call. All of the difference was in the allocator, which tidies its caches every 10 ms of real time, and so far more often under valgrind.
With that off, two runs agree to the instruction. It also lowers the counts, by about 150 for a call and 1,400 for a share. **That is a change of the measure, and no gain.**
Our first try named an option that this jemalloc no longer has, and changed nothing.

`lone-call` and `lone-share` give each operation its own packets, as on a quiet link. A packet costs half of what a lone call takes beyond a batched one.

## Instructions

These are incremental release builds, all with the tidying off. The third column also has the first parts of roles and of growing windows.

| | `79f675a0` | `c5ae00ca`: admission by kind, and permits | `bc68ba55`: packets, periods and prefetching |
|---|---|---|---|
| Call | 13,407 | 13,246 | 13,173 |
| One-way | 8,780 | 8,663 | 8,669 |
| Share | 81,260 | 80,590 | 79,505 |
| Lone call | 44,487 | 44,312 | 38,507 |
| Lone share | 447,915 | 447,280 | 435,499 |
| A packet | 15,500 | 15,500 | 12,700 |

The `dist` build of `c5ae00ca` takes 12,384 for a call, 8,270 for a one-way message, 76,549 for a share, 37,661 for a creation, 5,424 for a local call, 39,175 for a lone call and 436,992 for a lone share.
Later commits brought link credit, link owners, roles, warrants and references that follow.

| `dist` | Call | One-way | Share | Creation | Local call | Lone call | Lone share |
|---|---|---|---|---|---|---|---|
| `167f7950`, with all of those | 12,637 | 8,615 | 77,399 | 38,882 | 5,635 | 34,041 | 430,794 |
| `73fb397b`, with three functions inlined again | 12,624 | 8,604 | 77,460 | 38,919 | 5,588 | 34,025 | 430,831 |

No one change explains the rise. Of a one-way message's 345, running its turn has 115, sending 86 and polling its sender's task 72.
`Cap::shortest`, `claim_from_here` and `Claims::take` had stopped being inlined. Forcing them saves 47 of a local call's 211, and costs a share 61.

Each change's own part is from the differences between the profiles, function by function.

| Change | Instructions |
|---|---|
| Headers without serde | About −850 a packet |
| Timers summed in nanoseconds, and each datagram's due time kept | About −1,050 a packet |
| One hold of the link to give a batch, and one to take it | About −250 a packet |
| Acknowledgements and histories written in place | About −270 a packet |
| A connection keeps its deadline | Not counted apart. A lone call asked for it 10 times, at 135 each, and now asks 4 times. |
| A batch's version is GCM-SIV's tag, not BLAKE3 | −1,500 a share, −115 a one-way message |
| A redemption is read once | Not counted apart. A reading takes 300. |
| A session's periods of certificates in line, with no B-tree | None. It saves a node of 280 bytes and a cache miss. |
| Prefetching a session's row, a claim, a peer and the rings | +50 to +90 a message. It can only show in time. |
| Numbers read and written eight bytes at once (`947bc2b6`, undone) | +200 a share. We had guessed −400, but most long numbers have only three to five bytes. |

## Time

`17d12099` and `bc68ba55` ran in turn on 14 cores, while builds filled the machine's other cores. It is all of `brindlewood`'s load, with a quarter of its objects, for 10 s on the first two seeds and 14 s on the others. Every run passed.

| Seed | 75011 | 75012 | 75014 | 75015 | 75016 |
|---|---|---|---|---|---|
| Cores before | 7.72 | 7.69 | 7.81 | 7.45 | 7.70 |
| Cores after | 7.24 | 7.88 | 6.53 | 7.66 | 6.95 |
| Share p99 before, ms | | | 6.5 | 5.4 | 5.1 |
| Share p99 after, ms | | | 3.5 | 8.1 | 4.9 |

The mean is 0.945 of the cores, and two pairs of five are worse. So the gain is within the noise. The same old build took 7.01 earlier. Half of the job from each build at once gave 3.49 against 3.66, and 4.53 against 3.53.

| Thousands a second, both builds at once | Before | After |
|---|---|---|
| `call` | 680; 713; 777 | 619; 643; 823 |
| `call --in-flight 64` | 166; 218; 265 | 307; 361; 518 |
| `oneway` | 895; 944; 958 | 948; 964; 1,041 |
| `share` | 96; 119; 163 | 124; 127; 141 |
| `share --in-flight 64` | 92; 95; 103 | 102; 105; 116 |
| `save --in-flight 64` | 85; 85; 89 | 47; 55; 72 |

Short slices gave the second row, **and cost saves a third**, since fewer shared a ledger entry. The prototype had never been tried on saves. A slice is now cut short only if it has run 20 jobs in its 30 µs, and otherwise overruns as before. That rule has not been timed.

## Memory

An allocator that counts live bytes by size showed where the rise since 0.5.0 is. Each cause is a few bytes that cross one of jemalloc's sizes. The savings are worked out from those, and the whole job has not been run since.

| What | Grew | Now | In the main job |
|---|---|---|---|
| A handle to an import | From 32 bytes to 40, which take 48 | 32. Its count has half a word, and the other half names a place in a table, for its counts of one-way messages and for following a move. | About 87 MiB back |
| A reference's counts | New, 40 bytes that take 48 | 32 with no weak count. An import's place in that table takes the other 16 again. | Nothing back, of about 45 MiB |
| A session's row | To 328 bytes, which take 384 and not 320 | Unchanged | About 12 MiB for each 200,000 sessions |

That explains little over half of the 255 MiB. 0.5.0 was not counted in the same way, so the rest is not traced. A one-way message on an import now loads one more cache line.
Our own first prefetching hints added 24 bytes to a session's other half, and so 64. They now take 8.

## Packets on quiet links

`quiet-links` sent 4,277 packets a second, on seed 75002.

| First sendings | Hand-offs' copies | Heartbeats | Bare acknowledgements | Repairs | Handshakes |
|---|---|---|---|---|---|
| 3,126 | 293 | 362 | 349 | 84 | 63 |

Three quarters of that is 3,208, which is less than the first sendings and the copies. The copies must stay: the path loses 1%, and a share has three steps, so one step without its copy already sets the p99.
With no heartbeat, acknowledgement or repair at all, it would still send 0.81. On 500 machines the first sendings and copies were 0.83 too.

We tried what was left, behind switches in commit `51f38a7d`. These five runs of 22 s, on seed 75031, shared 14 cores at once, so only their counts are results.

| | Packets a second | Bare acknowledgements | Heartbeats | Copies |
|---|---|---|---|---|
| As it is | 4,327 | 363 | 337 | 312 |
| A bare acknowledgement is a heartbeat too | 4,336 | 2 | 695 | 318 |
| Late replies, and hand-offs with a copy, wait 200 ms for theirs | 4,295 | 342 | 332 | 311 |
| The same, and one-way messages wait for the echo | 4,215 | 266 | 336 | 316 |
| No copies on a path of under 4 ms | 4,229 | 368 | 332 | 241 |

None was kept. An early heartbeat only brings the other side's echo forward, so it saves nothing. The last two save 2.6 and 2.3%, and make a loss cost up to a second, or a share's repair a round trip.
What remains is to send fewer first packets, or to lengthen the lease.

## What stands in the way

- **A share's instructions have no large part.** Its 1,000 bytes cost about 13,000 in ciphers, hashes and copies, the tree 5,000, the signature 4,000 and its 43 allocations 4,500. The largest function has 5,200, for nine frames, and its hottest line 360. No allocation or large move was removed.
- **A redemption and its piped call still park.** The certificate is judged on the giver's link, and no step holds two links. Certifying before a message takes its place would save about 2,000, but needs the same second link, which may now be another worker's.
- Sending a path and a signature only once for a batch's redemptions would save about 6,000 in the small case. It would save nothing in the main job, whose batches seldom have two for one host, so it was not built.
- **A packet cannot reach 7,000 with this cipher.** Sealing and opening take 4,300, since GCM-SIV derives keys for each nonce. It is what keeps a resumed copy of a machine safe.
- A lone share is three quarters Ed25519.
- Prefetching in the generator was left out. It would lower the harness's cores, not the product's.
