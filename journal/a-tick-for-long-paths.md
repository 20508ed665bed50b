# A tick for long paths, and writes that leave together

## The problem

`federation` takes about twelve times the cores that it could. The goal was three quarters of 0.6.0's, with a share p99 excess that is no worse.

## Where the time goes

This is one profile of `0954f76a`, with all the load on 16 cores of a machine whose other cores were compiling (seed 72403). It took 9.1 cores. The [roof](the-roof.md), with these 150,000 packets a second, is 0.7.

| Part of the nodes' time | | Of which |
|---|---|---|
| Sending | 21% | The kernel 11, signing 2.8, sealing batches 1.7, the cipher 1.6 |
| Reading, up to the mailbox | 22% | Frames 12, the kernel 3.9, the cipher 1.2 |
| The generator's arrivals, with their sends | 13% | Picking a handle 2 |
| Turns, with their methods and replies | 13% | |
| Other tasks, results and scheduling | 12% | |
| Checking and honouring certificates | 6% | |
| The ledger's threads | 6% | |
| Sleeping, polling, timers and upkeep | 4% | |

The rows are sums of call stacks, and the fifth is what was left. No line has 1%, and the samples fall on 8,600 cache lines of code in 1,400 pages. At the speed of the small cases, its instructions would take about a fifth of the time.
So [cutting instructions and misses](cheaper-messages.md) gained 3%. What is left is to run cold code less often.

## The options

Each cell lists three runs of 12 s, with seeds 72410 to 72412, on a 32-core EPYC virtual machine that ran nothing else. The builds are `--release`, and took turns. `cde95ba7` has the switches.
The first row is `272bdf9e`, which ran twice on each seed. During the first run of the other rows, the machine waited 122 s for its host, and under 18 s during any other.

| | Cores | A share's excess: median, ms | Its p99 | Thousand packets a second |
|---|---|---|---|---|
| Before | 9.38, 9.75; 9.60, 9.42; 9.64, 9.86 | 2.3 to 2.5 | 4.6, 4.4; 4.7, 4.5; 4.6, 4.7 | 153 |
| Cheaper messages, as all the rows below have | 9.48; 9.49; 9.16 | 6.3; 2.3; 2.2 | 21; 3.9; 3.8 | 154 |
| Gathered writes, and no timestamps | 9.70; 9.06; 8.83 | 2.9; 2.3; 2.2 | 6.5; 3.7; 3.7 | 154 |
| A hand-off's parity waits 0.3 ms, not 1 | 9.73; 9.36; 9.50 | 2.5; 2.4; 2.3 | 4.7; 4.2; 4.2 | 160 |
| A tick of 550 µs, not 400, and parity by the next | 9.09; 8.55; 8.33 | 2.7; 2.7; 2.7 | 4.2; 4.2; 4.4 | 155 |
| The same with 800 µs | 8.20; 7.65; 7.70 | 3.6; 3.3; 3.4 | 7.2; 5.0; 5.1 | 147 |
| With 1,600 µs | 7.00; 6.54; 6.77 | 5.8; 5.6; 5.6 | 9.2; 8.8; 8.8 | 126 |

A call's p99 was 59 to 60 ms throughout, but for 62 in the last row and 65 in the run that waited.

**We had guessed wrong about the tick.** From [an earlier trial](busy-tick.md) we expected 550 µs to save 4%, and the p99 to grow by 4.5 times the difference. It saves 9%, and the p99 grows by under three times.
Much of a turn's length does not depend on its work, so at 400 µs the workers were three quarters busy, and by their count of sleeps overran about a tick in three.
Nor does the saving come from fewer packets. At 800 µs it is 18%, with 4% fewer.

## The choice

Cheaper messages and gathered writes took 0.9 ms off the p99. **A tick of 700 µs spends that on cores.** It lies between two rows of the table, which give 0.80 of the cores and a p99 of 4.5 ms.

- **Only a node whose output goes far takes it.** Where every path is short, the ticks are all of a share's time, and `brindlewood`'s p99 would rise by an estimated quarter. A node's slowest shares are its far ones, so a third of its output is enough.
- **A hand-off's parity waits 0.6 ms.** At 1 ms it would miss the next tick, and wait 1.4.
- **A busy turn's writes leave back to back,** after its last link has been sealed. A quiet node's leave at once, as before. Some of this gain is the test's own, since each packet that comes alone wakes the thread that delays it. A real tunnel is woken likewise, but a network card is not.
- **Sockets no longer ask for each datagram's time and congestion mark,** which `quinn-udp` turns on. That was not timed apart. By the profile it is 0.5 of that row's 4%.

## What it costs

- On long paths the median share takes about 0.7 ms longer, of about 45. So does a share within one site, on a node that also sends far.
- On a busy node with short and lossy paths, parity comes a tick sooner, for at most 4% more packets and 2% more cores.
- A busy turn's first packet waits for the sealing of the others, which is at most 32 KiB.
- A datagram that is gathered counts as sent, even if the kernel refuses it.

## What stands in the way

Even a tick of 1.6 ms, which doubles the p99, leaves 0.70 of the cores. So the tick cannot give more at this p99, and the rest is the flat profile above.
Parity is 30% of the packets and about 6% of the time, and without it the p99 would be a round trip. Only the first worker gathers its writes.
