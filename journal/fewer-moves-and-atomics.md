# Fewer moves, atomic steps and multiplications

## The problem

A call took 12,700 instructions and a share 77,000, where the goals are 9,000 and 50,000. **Both are still missed by far.** [The main job's profile](calm-nodes-keep-one-worker.md#where-the-time-goes) says what they are part of.

We counted instructions by the chain of inlined calls, with each `memcpy` and allocation at its caller, and sampled `bench micro` by line. The two disagree. An atomic step is one instruction and 0.45% of a one-way message's time.
A reading of the clock is nearly 2%. The 38 atomic steps were about a sixth.

## Instructions

These are incremental `--release` builds, which take 3 to 12% more than `dist`.

| | Call | One-way | Share | Creation | Local call | Lone call |
|---|---|---|---|---|---|---|
| `cbb0bd26` | 13,412 | 8,956 | 81,682 | 41,036 | 6,171 | 38,152 |
| `348b565d`: fewer moves, and a pen | 12,631 | 8,286 | 80,169 | 39,415 | 5,905 | 37,175 |
| `90176fe9`: frames in place, and no needless locks | 12,417 | 8,095 | 79,248 | 38,770 | 5,822 | 36,916 |

In `dist`, with other changes of that hour, which add about 100 to a call. A lone share stays at 430,000, since valgrind has no AVX-512.

| | Call | One-way | Share | Creation | Local call | Lone call |
|---|---|---|---|---|---|---|
| Before | 12,724 | 8,657 | 77,110 | 38,656 | 5,593 | 33,982 |
| `a9cfd819` | 11,703 | 7,782 | 75,111 | 37,006 | 5,329 | 32,564 |

Each change's own part is from the differences between the profiles.

| Change | A call's instructions | Besides |
|---|---|---|
| A message's options take 16 bytes, not 80, and the link takes the message where it lies | −160 | |
| A turn's parts are borrowed on their way out of the lock. Each closure had copied them, in case of a panic. | −170 | |
| A host clears and starts a message in one hold of its link | −80 | Two atomic steps |
| Frames are read in place, and a call with no options is five zeros | −150 | |
| Records are written with a pen, which keeps its place in registers | −45 | |
| A peer's next kind of work is found in a mask | −50 | |
| A gate is asked whether it is dead with no weak reference, and no new reading of the clock | −130 for a one-way message | Four atomic steps and a reading |
| A node with one worker takes no link's lock, and counts its claims plainly | About −50 | Ten atomic steps, by reading |
| Trays and inboxes keep their room | Not counted, since it takes two workers | |

Wrong guesses:

- A worker's own list of links' slots saved 5 instructions for each hold, not 18. Most of those were the lock's.
- An array of empty frames, filled beforehand, cost a lone call 700. It was twelve calls of `memcpy`.
- A `match` for the kind of work took more than the array that it replaced.

## Signatures

Checking them was 4.9% of the main job. With AVX-512 IFMA, the 64 points of a check are added in eight lanes, and it takes 7 µs where it took 15. Other processors keep curve25519-dalek's arithmetic.
The arithmetic is our own, so the tests compare it with a slow one at the limits of its limbs, its sums and tables with the library's, and its verdicts with aws-lc's, on keys of mixed order too. They pass without checking the lanes on a processor that has none.

Our first tables were converted from the library's, which took 4 ms for each key. **The p99 of a run's first second rose from 4 to 28 ms, to 31 to 85.** The whole run's figures hid that, since they leave out the first five.
`a0121c8b` builds them in the lanes, in 1 ms as before, and the first second had 7.6 ms.

Signing is 2.7%. Nonces that are made beforehand, eight at once, would save about three quarters. But a resumed copy of a machine would use one twice and give its key away, so that was not built.

## Time

Two builds ran at once, each with four nodes of one core, and changed sides. Such nodes spin for packets, which may hide a gain.

| Seed | 53510 | 53511 | 53512 | 53513 | 53514 |
|---|---|---|---|---|---|
| The later build | `9df310d4` | `9df310d4` | `9df310d4` | `a0121c8b` | `a0121c8b` |
| Cores before; after | 2.47; 2.49 | 2.29; 2.35 | 2.18; 2.25 | 2.59; 2.44 | 2.85; 2.51 |

So the first two thirds of the changes showed no gain, and all of them 6 and 12%, which includes other changes of that hour. The vat and the protocol took 11 and 15% less in those two, and signatures 36% less.

| Thousands a second, both builds at once | `call` | With 64 in flight | `oneway` | `share` | `local` |
|---|---|---|---|---|---|
| `cbb0bd26` | 998; 904 | 809; 980 | 1,529; 1,402 | 162 | 1,236 |
| `a0121c8b` | 1,397; 1,036 | 894; 962 | 1,708; 1,592 | 172 | 1,172 |

A time limit ended that before the third round. Erlang was not run.

## What stands in the way

- About 2,000 of a call's instructions are its bytes in the cipher, hashes, parity and copies, and 750 its seven allocations.
- A message in a mailbox is over 128 bytes, so each of its five moves calls `memcpy`. Only a smaller `Payload`, which is public, would change that.
- A share still parks at its giver (2,300 instructions) and at its host, and makes 43 allocations (5,500). Together those are under 2% of the main job, whose shares wait for memory and for cold code.
- A turn reads the clock twice, and takes and gives back its target, its session, its gates and its servant: ten atomic steps, each of which a promise needs.
