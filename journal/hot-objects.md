# A hot object, and a heavy link

## The problem

With the [stride](stride.md), `big-tenant` still has errors, and `rush-hour` has them in some runs of seed 9812. Most cores are idle. [A later entry](backlogs-that-keep-themselves-up.md) traces both further.

Each figure is one run of a `--release` build on 32 cores. The runs are short unless they say so: 16 s, with the surge from 4 s and no fault.

## A hot object

In `big-tenant` one object gets 75,000 messages a second, from nine links at five workers. One worker must run them all, and takes each one's link twice, while its owner may be reading a batch.
That worker started 81,000 to 83,000 messages a second, at about 9 µs each, and waited for links for 110 to 160 ms. So the object needs most of a core. Its backlog then holds its links' credit, and whole sessions queue at their senders.

| Seed 53204 | Errors | Worst second's share p99, ms |
|---|---|---|
| A tick of 1.6 ms, and credit for 15 ms (e6fb0ce4) | 5,131 | 696 |
| A tick of 2.4 ms (1a795914) | 12,121 | 1,229 |
| And a busy link is waited for for 4 ms, not 0.2 | 19,754 | 1,196 |
| With that, credit for 15 ms | 18,973 | 1,212 |
| Or workers that are full at 88% | 2,903 | 256 |
| Or the object stays at one worker, whose mail counts when links are moved (ec4db024) | 210,920 | Over 1% failed |

The last had 24,212 errors on seed 53206. A full run of it, on seed 53207, had none, with p99s of 475, 754 and 236 ms in the surge's first seconds and at most 77 after.

**Two wrong guesses,** both taken out again:

- That the object's messages were being set aside and put back, because longer batches made links look stuck (d8c0e5d1). Waiting longer gained nothing.
- That the object came to rest at whichever worker had no time for it, and should stay at one (506386be). But then nearly all its messages are mail, and that worker was full. It even kept a link: waits for locks do not count as load, so it never reached 96%.

## A heavy link

Seed 9812 of `rush-hour` puts its two heaviest tenants on a path of 50 ms, where one worker starts 105,000 messages a second.

| Build | Seed | Errors | Share p99 excess, ms |
|---|---|---|---|
| e6fb0ce4, with a tick of 1.6 ms and credit for 15 ms | 7106 | 0 | 17 |
| The same | 9812 | 0 | 70, and 162 in the surge's first second |
| ec4db024 | 9812 | 333,497 | Over 1% failed |

In the last, 70,000 messages waited at each end, whose workers were busy for 76 and 89% of the time. A message that waits at its sender costs more than one that does not, so such a queue probably keeps itself up. Which of the builds' differences began it is not known.

Six more runs (560abd25) were to tell the credit, the quotas of slow tenants and the counting of waits apart. Their cores waited for the host for 62 to 188 s each, and all had errors, from 30,033 to 883,073, so they tell nothing apart.
They do show that this build has no slack there. With credit for 15 ms, seed 9812 held a p99 of 70 ms for seven seconds, and then collapsed.

## What stands in the way

- A mailed message is cleared and started under its link's lock. The link's owner could clear a run of them as it mails them, with a permit that a disturbance ends.
- Each waiting message has a lane of its own in a sorted map, and a turn in its session's rotation. A session with 70,000 objects in line pays a cache miss at each step.
- One link is read, and written, by one worker.
