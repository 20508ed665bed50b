# 10.2: a node that was short of CPU was sent more, and broke its links

**Found by** runs on 1,000 one-core machines, and then by a model measuring packets with a stand-in for one.

**How it showed.** Leases lapsed with no fault. Our stand-in has 60 nodes. One sleeps 1.44 ms for each packet, through a preloaded library, and the load rises sixfold for 25 s. That broke 5,108 references.

**Cause.** Such a node pays for each datagram, and the window counts bytes, so it admitted hundreds of short ones on each link. They waited for seconds in the socket. The silence was taken for loss, and answered with probes, parity and dials.

**Fix.** A sender takes the queue from its latest round trip. Beyond 100 ms it lets output gather for that long, probes later, and sends no parity: see [the network](../../docs/transport.md#a-node-that-is-behind).
Commit 832e36d had each node measure its own strain and report it in every datagram. The round trip needs neither, and both ends see it.

With the first form of the fix the stand-in broke no reference, kept every promise, and refused 783 messages as overloaded.

**What went wrong on the way.** In the modelled path, ending the hold at the first quick round trip brought the queue straight back, so a lag that has lasted now falls slowly.
And with a small window each acknowledged short datagram made room for just one more, so the hold never began. A link that is behind now takes a datagram's worth at a time.

**Cost.** Behind any queue of 100 ms, a call or a share may wait for as long again, and a repair three times as long. Neither wait exceeds a tenth of the lease.

**What is left.** Eight nodes with the load of `rush-hour` on one core broke nothing here even before the fix, so that test says nothing about it. A node that cannot take a few datagrams a second from each link still falls behind.

With [the fixes of 10.15](10.15-rush-hour-short-of-cpu.md), each workload ran once beside c7a24b3, both on the same four cores and beside builds. All were invalid. Those of `handoff-race` were probably [miscounted](10.18-late-word-of-a-restart.md), and one cause of others was [10.17](10.17-late-heartbeat-answers.md). The rest have not been traced.

| Workload | Broken references | c7a24b3 | Late frees | c7a24b3 |
|---|---|---|---|---|
| `gc-churn` | 0 | 0 | 0 | 0 |
| `handoff-race` | 12 | 0 | 0 | 0 |
| `stale-restore` | 197 | 1,297 | 0 | 0 |
| `storm` | 11,934 | 32,293 | 3 | 1,305 |

A debug build on two cores broke 2,041 in `handoff-race`. Nearly all were to the node that had been killed and restarted over 20 s earlier, with "the other node has restarted, or given this link up".
Whether it gave up new links, or the checker misdates references, is not known.

**Test.** `an_end_that_is_short_of_cpu_is_sent_fewer_datagrams_and_keeps_up`, in `grano-transport`. Without the fix its slowest batch takes 18 s, and with it under 4.

**The audit, short of cores.** With one core for each seed of five nodes, or half of one, six seeds in six broke over a thousand references that no fault explained, and four did not reach their end.
They also reported 7 frees after up to 66 s, 10 overtaken hand-offs, 3 early frees and 80 one-way messages that never came. The checker expects a break only near a fault that it made.
Each of those early frees came after its holder had seen a break. None of the overtaken messages that were looked at ran later, and for eight of the ten the giver had seen a break. The other two had dropped their references, as had the two senders of lost messages who saw none.

With three and a half cores for each seed, on a machine that other work kept busy, one seed in four was clean, and two had only refusals as overloaded: 3 and 428.
The fourth had 1,992 needless failures, 10 frees after up to 71 s or more, and 43 lost one-way messages or unreported deaths. Most came in one move of a ledger, probably a [late hand-back](4.41-stuck-send-keeps-ledger-away.md). That was not traced.

**Tried again for 0.5.0.** The expected failure, which is eight nodes on one core, broke no reference in one run. The audit on swamped cores still lost ledgers to keepers. No fix was built.
A node that does not run for a lease cannot be told from a dead one, so that part has none. Whether these homes ran often enough is not known.

## Two ways in which a node that ran was taken for dead

**A link's lease waited behind its vouches.** A batch's stamp counts only once the vouches that it brings have been checked, one signature at a time, as slow work. After a restart in `many-tenants`, links were up to 8.6 s behind, of a 10 s lease.
Now each step through a link's arrears earns the stamp of the latest batch that has arrived with all before it, as the progress of a long batch [earns a pulse](../pulses.md). That stamp dates no certificate.
A node that checks nothing, or lacks its next batch, still lets the link lapse. Checking vouches in batches would only have moved the limit.
The test is `a_link_lasts_while_its_vouches_are_being_checked_and_lapses_once_none_is`, whose link lapsed without the fix.

**A ledger's heartbeats waited behind searches.** Each open that waits for a host asks a member's own peer, at the root that also took the ledger's messages. An object takes its calls in order, and nobody is rationed there, and a keeper got 10,000 a second.
Other nodes' own peers now call a second root, so they get their turn among the senders, and a light sender goes first. Fetching a second object by a call would itself have waited at the root, and holding one would have kept every such link from going idle.
The test is `a_heartbeat_passes_thousands_of_searches`, which runs both ways. No real run has been seen to lose a ledger by this.

**Overloads that broke nothing.** These ran before either fix, once each, without LTO and with no fault. None lost a link or a ledger, or broke a promise. All were invalid, since their generators fell behind too.

| Workload | Cores | Part of the arrivals issued | Refused or failed |
|---|---|---|---|
| `storm` with 300,000 objects, 15 nodes | 2 | 23% | 108,092 |
| `many-tenants` with 20,000 peers, at 300,000 messages a second for 25 s | 2 | 45% | 0 |
| `hot-flood` at 400,000 a second for 25 s, its hot node on one core | 4 | 69% | 1,900,993 |

In the first, members took long enough over writes to be warned about 72 times. With the first fix, four nodes of one core got 160,000 messages a second for 12 s, and fell 1.9 s behind. Two seconds after that their share p99 excess was under 2 ms again.

**It stays open.** The broken references of `storm` with its faults were not traced, nor the audit's lost ledgers.
