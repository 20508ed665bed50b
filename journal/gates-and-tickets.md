# What gates and tickets cost

## The problem

`revocable` took 13.3 cores on a busy host and 11.4 on a quiet one, and the goal was 10. Three fixes had also added costs that nobody had timed.

Unless it says otherwise, each figure is from **one run** of a `--release` build with frame pointers, on a virtual machine whose other cores were compiling. The same small case varied by a quarter from run to run there.
So each change's own gain is its functions' part of a profile, sampled by the clock. "Before" is 0954f76a.

## Where the time goes

*Half* is six nodes at half of `revocable`'s rates, with a quarter of its objects and an eighth of its tickets, on twelve cores. These are its seconds 8 to 15, on seed 72300.

| Half | Cores | Workers | Raft's thread | The disk's | Flushes and merges |
|---|---|---|---|---|---|
| With no gates and no tickets | 4.33 | 4.20 | 0.05 | 0.02 | 0 |
| With gates | 4.63 | 4.51 | 0.05 | 0.01 | 0 |
| With tickets too | 6.41 | 5.16 | 0.46 | 0.41 | 0.32 |

So two thirds of the job is `federation`'s. Gates are a twentieth, and tickets over a quarter, most of that on the ledger's threads.

The *roof* is an estimate of what the work forces, with warm caches, at the prices of [the main job's roof](the-roof.md). A revocation in this workload also makes two opens, so there are 18,000 a second.

| Each | Roof | What that counts | Measured | Of which |
|---|---|---|---|---|
| A gate, on a message | 0.02 µs | One row, and two atomics | 1 to 2 µs | Waits for memory: an export leads to its gates, and only those to the object. |
| An open, with its host's answer | 3 µs | A hash, a cached read, a gate and a call | 63 µs | 19 in reading the record twice, 13 at the opener, 10 for the gate, 6 to find the object |
| A mint or a revocation, in the ledger | 7 µs | Four or five keys on three members, and two syncs among twenty writes | 300 µs | About half for each entry: Raft, its wake-ups and its syncs. Half for each key: 3.3 µs to insert it on each member, and 5 to flush, merge and list it. |
| A mint, at its host | 2 µs | A call, a secret and a record | 76 µs | 16 to read its parent, 16 to name the object |
| A revocation, at its host | 2 µs | A call and a cached read | 28 µs | 13 to read the record |

On the wire each is one call, except that an open with keepers is two round trips. No function of the tickets' has 1% of the job but the memory table's search.

## The changes

Half again, on seed 72302, before and with all of them. The later build's command-line crate was less optimised. Each is a percentage of its run's samples.

| Change | What was sampled | Before | After |
|---|---|---|---|
| **A stream of small writes makes an entry in 32 ms and not 16,** and the second keeper gathers 64 KiB and not 16 | Raft's thread and the disk's, without the memory table | 10.0 | 6.5 |
| **A revocation deletes a grant's spared record only if one can exist.** That tombstone was one key in nine. The larger batches share this gain. | Inserting into the memory table | 2.3 | 1.9 |
| **A gated export is prefetched as deep as a bare one** | Queueing a message, and the first loads of its gates and its object's state | 2.1 | 1.4 |
| Its price | Reading a batch, which now does that waiting | 2.2 | 2.8 |
| **A slot is found by its key's hash** | Finding an object by name | 0.53 | 0.31 |

So prefetching mostly moves the wait, and its gain is within the noise. We had expected 2%.

**The pace costs time.** With keepers over 16 ms away, a write in a steady stream waits up to 8 ms longer on average. A lone write, a burst of five and near keepers see no change.
The first version let large entries run up the pace's debt, and `a_small_write_takes_one_round_trip_beside_25_megabytes_a_second` failed with 81.5 ms. They no longer count.
[An earlier entry](ledger-wake-ups.md) found that 64 KiB made a group that is flat out 13% slower, so an entry of 16 KiB still goes to both keepers at once. Both of those amendments came after the profile above.

## The fixes' costs

**An async call through a ticket** ([4.1003](bugs/4.1003-call-on-child-waited-after-a-drain.md)). Its method was boxed twice and its watch once, the watch kept room for a wait that few calls reach, and its charge took a command.
The watch is now part of the task. Three small allocations are left: the shared responder, a listener and its list. A call is charged 250 bytes for it, and not 1,200. Before, those parts were about 3% of Bob in `micro share`.

**The witness's sync** ([1.981](bugs/1.981-power-cut-blinds-witness.md)) now runs on another thread, beside the count's. A script made the same system calls 200 times, on a disk that builds were using.

| For one write, µs | Mean | Median | CPU |
|---|---|---|---|
| The journal and the count, as in 0.6.0 | 2,142 | 596 | 185 |
| And then the witness | 3,440 | 873 | 266 |
| **The witness beside the count** | 2,404 | 1,048 | 315 |
| Its write-out begun early, on the same thread | 3,342 | 815 | 242 |

That wins back most of the wait when the disk is slow, and nothing when a sync is as quick as waking a thread. It costs about 50 µs of CPU for each batch. Neither sync can go beside the journal's, since a count must never be ahead of it.

**Saved accesses** do not show: making and rebuilding them is 0.1% of the job.

## Not kept, or not built

| Idea | Why not |
|---|---|
| A variable-time inverse in a signature's check | `crypto-bigint` takes 4.2 µs, and the lanes 6.6. That is 0.2% of this job, for another library. |
| A journal that is written ahead with zeros | The script showed no gain on this disk. |
| Reading a grant once for an open | 0.6%. The second read is under the lock that orders it with a revocation. |
| Keeping a grant's root with its gate | 0.5% |
| Merging after eight flushes and not four | About 1% by estimate. Every scan would cross more tables, and a store would take more disk. |
| A memory table of our own | About 2% by estimate, in the code that durability rests on |

## What stands in the way

- **`revocable` on 10 cores.** The gains above add up to about 4.5%, which would take the quiet host's 11.4 cores to 10.9. The whole job was not run with them. Half took 6.68 cores before and 6.19 after, in one pair on a busy machine, and both runs were valid.
  With no gate or ticket at all it takes two thirds as much, so the rest must come from the cost of a message, or from a store and a Raft of our own.
- **`revocable-peak`** was not run here. Its worst seconds come with the dead node's return, and not from its gates.
- **A share at twice Erlang's rate.** In `micro share` only Bob is full: Carol and Alice use half a core each. His profile, from before, is flat. Receiving is 24% of it, starting the method 25%, ending it 19%, sending 10%, sorting his backlog 6% and settling promises 5%.
  No function has over 4.4%. Through a ticket a share takes 81,900 instructions in this build, of which copying is 7,700, the tree's six hashes 5,200, and 38 allocations about 4,500.
  Three pairs made 79 to 94 thousand shares a second before, and 82 to 128 after. Erlang was not run.
- Three pairs of `mint` made 18 to 19 thousand a second before and 19 to 24 after, and of `open` 29 to 39 and 28 to 32. Neither differs beyond the noise, and nor did 0954f76a's `mint`, `open` and `save` from 0.6.0's. Its `share` made 68 and 88 thousand, against 91 and 98.
