# Timing every method for about 1%

**The problem.** A method blocked for 400 ms each second, and 12 of 143 other calls took over 100 ms. No command, metric or log showed the method or the delay.

**The decision.** A worker already reads the clock after each job, for leases, and stamps each message as it is queued. So the two times cost no reading. What costs is finding the method's row and its buckets, which takes about 300 instructions.
A turn therefore only leaves its method in a thread-local, as a function pointer and a number. Afterwards the worker counts it if it took a millisecond, or a countdown has run out.

| Option | Verdict |
|---|---|
| Count every turn | By the cost of the counted ones, over 3% of a one-way message. Not built. |
| A fixed sample of 1 in 128 | A method that was called five times would show 0 or 128, and one stall would be missed. |
| Also count every long wait | Under overload every message waits long, so the cost would come when there is least to spare. Not built. |
| **Every long run, the first 32 turns of each tick, and then random gaps** | Chosen. A quiet node is exact. On a busy one each sample stands for the gap before it, so the total stays right. |

Errors, panics and refusals are counted where they happen, which is off the usual path. An async method is timed at its end, from the command that it sends its worker anyway.

**Names** come from the type, by the method's number, so a caller cannot make one up. The first plan read them from the type's description. That leaves out methods that only posts call, so its numbers differ, and the macro now writes a table.

**What a call waited behind.** Each worker remembers 64 of its jobs that took a millisecond, and the async methods that kept their object as long. A slow call blames the one that covers most of its wait, and prefers one at its own object.
If none covers a quarter, it says so, and does not guess.

## Cost

Instructions for each operation, by `grano-instructions` in `--release` builds:

| | Before, cbb0bd26 | With timing, 82555d6e | |
|---|---|---|---|
| One-way | 8,956 | 9,016 | 0.7% |
| Call | 13,412 | 13,475 | 0.5% |
| Share | 81,682 | 82,452 | 0.9% |
| Local call | 6,171 | 6,230 | 1.0% |
| Lone share | 439,925 | 440,750 | 0.2% |

The estimate had been 25 for a message, and it was 60. Only 2 of those are the counting itself. 16 were in a thread-local's setter that was not inlined, but inlining it seems to have gained little:
with that, and the test for [spans](spans.md), 3c919b97 takes 9,023 for a one-way message and 82,422 for a share. The rest is in the turn's own function, which keeps more values across the method.

The same two builds ran `brindlewood` at half its rates, with six nodes and a tenth of its objects, on 10 cores beside other work:

| Seed | Cores before | After | Share p99 over the floor, before | After |
|---|---|---|---|---|
| 53811 | 4.23 | 4.27 | 6.8 ms | 6.8 ms |
| 53812 | 3.63 | 3.78 | 4.3 ms | 6.5 ms |
| 53813 | 4.95 | 3.68 | 7.2 ms | 3.1 ms |

Runs of one build differ by a third there, so these cannot show 2%. The counts of instructions are the evidence, and they leave out cache misses.

## What it does not see

A method that never returns. The wait for a save, and the work behind a `Reply::later`. Messages that are refused before they are queued, as for credit. And a wait's own cause, when that is many short turns.
