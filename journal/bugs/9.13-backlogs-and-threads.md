# A backlog held up other objects, and methods used more threads than `threads`

Models writing programs as users, and stressing a node, found these. Two are mended, and most of a third.

- A thread looked at the clock after every 32 jobs. With methods of 1 ms the watchdog took it for blocked, and started another. Each job now looks: `a_slice_of_jobs_ends_on_time`.
- With one thread no object is ever found busy, so a burst for one stayed in its peer's queue, ahead of everyone. It now moves to its object's backlog if another object's message is behind it:
  `a_call_to_a_quiet_object_passes_a_burst_of_short_calls`.
- A session wrote up to 1 MiB into its link's ordered log, and a neighbour's call went behind that. The log is now [filled as it empties](10.1-late-frees.md), and calls wait while their session's replies fill it:
  `a_call_passes_a_backlog_of_replies`. A first form held back every session's calls, which could have starved those that are woken last.

**Still open,** with no fix built:

- A neighbour's message still waits for what the log and the transport hold. That is 2.3 s at 1 Mbit/s, just after the path has narrowed.
- Dropping 150,000 shares at once, or a flood of redemptions, delayed a bystander by some tenths of a second.
- A method that computes for over 2 ms looks like one that blocks, and gets a stand-in. Without one, it would hold up other tenants.

**Tried since** (`02811b11`): size the room in unsealed batches by a pace that has lasted for two ticks, and let it fall to 8 KiB under a backlog. The expected failure's call took 1.3 to 1.8 s in eight runs, where it took 2.2 to 3.2.
But an overloaded path then refused messages sooner than `a_steady_overload_of_the_path` allows, and at 20 kB/s a neighbour still waited for over 3 s. It was left out.

**Fixed for small calls.** While a link is full of messages, a tenant's own call joins the next batch, as the ledger's do. It must have no references, and follow nothing that is unsealed or waiting. Such calls add a quarter of a batch at most.
At 20 kB/s a neighbour's call took 6.2 to 8.2 s in the simulator, and now takes 1.1 to 1.5. The rest is what the transport holds. The test is `a_neighbours_small_call_passes_the_unsealed_part_of_a_backlog`.
The first form missed a session's first call, since it asked for names that are cached only once used.

One-way messages, forwards and calls with references stay behind, since each may depend on a frame in a later batch. So do larger calls, which the expected failure now shows.

## Worse in 0.6.0 beside a flood of hand-offs

Twenty tenants of one node each list 10,000 of Dave's documents, three times, so their redemptions keep his node busy.
Erin, on a link of her own, calls Dave's neighbour every 5 ms. Each node has two workers, and all run in one process on loopback.
The libraries were `--release` builds and the program was not optimised. The four cores were shared with other work, and the versions ran in turn.

| Version | Call | Erin's slowest call in each run, in ms |
|---|---|---|
| 0.5.0 (49412323) | 2,000 bytes | 22, 32, 18, 22, 19 |
| 944726eb | 2,000 bytes | 586, 97, 128, 578, 107 |
| 944726eb, not in turn | 2,000 bytes | 787, 590, 690, 117, 660, 497, and one under 300 |
| 944726eb, not in turn | 100 bytes | 33, 50, 108 |
| 0.5.0, not in turn | 100 bytes | 30 |

In the three runs with 2,000 bytes that counted them, 3 to 6 of about 900 calls took over 50 ms. No call failed.
The cause is not traced. The size matters, so first check whether Erin's link still gets a socket of its own, and whether her datagrams are dropped.
The expected failure of 9.13 does not show this case.
