# Cheaper messages

## The problem

A call took 11,900 instructions and a one-way message 7,800. The goal was twice Erlang's rate for both. **It is missed: these changes gain 3% of the main job, and little in the small cases.**

We counted instructions by the chain of inlined calls, listed the indirect jumps and atomic steps that ran, and sampled `federation` and the small cases by line.

| A one-way message, in an incremental `--release` build of `0954f76a` | Instructions |
|---|---|
| The sender: encoding, credit, its row and its frame | 1,900 |
| The host: reading the frame, and admitting it | 1,050 |
| Queueing it, and choosing the job | 800 |
| Judging it, starting it on its link, and ending that | 900 |
| The turn, its arguments and the last check | 1,400 |
| The cipher, hashes, parity, copies, allocations and drops | 2,200 |
| **All** | **8,284** |

The rows are sums of functions, rounded. Nothing in them is large: the longest line has about 100.

## The changes

Gains are parts of all the samples, in one run of both builds at once, each with half of `federation` (seed 72404). The later build took 0.97 of the cores. Parts under 0.1% are noise.

| Change | Gain |
|---|---|
| The generator loads its next three places ahead. It draws the same numbers, so the load is the same. **This is the benchmark's gain, and no program's.** | About 0.8% |
| A batch in pieces, and a parity's sum, start with room for the usual size. Pieces in order need no B-tree, and a new group no search. | 0.5% |
| A batch's replies and words of starts load their rows, tasks and callbacks ahead, and a sender its next row. | 0.1%, after the stalls that only moved. **It was taken out again,** and `145f6eb2` has it. |
| `Cap::object` and `Cap::gates` compare twice, where they jumped through a table. A message makes 13 indirect jumps, not 32, and a share 151, not 222. | Spread over the turn, which fell by 0.4% with the next two |
| A call stays in place until its method takes it. A peer's next job is found with no jump, if nothing else waits. | |
| A node that has had two workers reads one table of claims, not both. | |

| The same builds, so with all of those | Call | One-way | Share |
|---|---|---|---|
| Instructions before | 12,704 | 8,284 | 79,773 |
| After | 12,541 | 8,143 | 79,097 |
| Thousands a second before, in seven turns on four cores: least; median; most | 678; 721; 804 | 924; 1,080; 1,197 | |
| After | 660; 723; 832 | 1,076; 1,151; 1,321 | |
| On an idle machine, `272bdf9e` | 831; 1,036; 737 | 1,365; 1,405; 1,293 | |
| In turn with it, `cde95ba7` | 1,011; 901; 1,014 | 1,500; 1,338; 1,382 | |

On that machine the main job's p99 also fell, from 4.6 ms to 3.9. [The tick](a-tick-for-long-paths.md) has those runs.

## Wrong guesses

- We expected 7% from loading ahead. Most stalls only moved to the next load. The generator's three lost 2.1%, and its hints took 1.2.
- We expected 400 instructions from moving less, and got 140. The compiler copies a queued message twice on its way in and twice on its way out, whatever is inlined.

## What stands in the way

Twice Erlang's one-way rate needs a host that takes about 400 ns for each, and it takes 700. Its 5,500 instructions already run at over two in a cycle.
Only one step for a whole train of messages would remove two fifths of them. That would start several on their link before the first has run. A break could then no longer say exactly which had started, and a pause in the first would have to take the others back.
It would also be a second copy of the accounting. In the main job, whose trains have four messages and find their caches warm after the first, we estimate 1% from it. So it was not built.
