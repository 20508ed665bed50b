# A crowd on several cores

[The last round](crowds.md) left a node admitting 1,000 clients a second, with a share p99 of 623 ms among 40,000, and every WebSocket on its first worker.

All figures are from `bench crowd` in `--release` builds, on ten cores of a virtual machine whose other cores were full. Each is **one run**. The clients take more CPU than the node, so 100,000 did not fit and 200,000 were not tried: **those targets are not shown**.

## Where admission's time goes

One core, 18,000 WebSockets, `cbb0bd26`, seed 53700: 1,150 a second, or 850 µs each.

| | Part | Each | Could it go? |
|---|---|---|---|
| Four key agreements, one key and one signature check | 23% | 195 µs | Only with another handshake. This alone is a whole core at 5,000 a second. |
| First touches of 24 kB, which this hypervisor makes dear | 8% | 70 µs | With less memory |
| Waking the clients' threads, over loopback | 9% | 75 µs | It is the benchmark's |
| The rest of the kernel: about 21 datagrams, and the socket | 29% | 245 µs | In part |
| grano's own code, with the heartbeats of those who are in | 31% | 265 µs | No function has over 1% |

So one core cannot reach 5,000, and the work had to be spread. Two faults were the benchmark's own. Past 14,000 connections from one address the kernel's search for a port took 45% of its time, and its timers starved while it read.

## Moving links

The workers' balance gave each link a connected socket, reviewed all of them every 10 ms, and scanned them each tick and for each return. None of that can serve 100,000.

| Option for a crowd over UDP | |
|---|---|
| A socket for each link | It needs a descriptor each. With 40,000 and four threads, `cbb0bd26` collapsed (seed 53706): 19,717 were in after 68 s, and half of all datagrams were dropped. The benchmark was full too. |
| A socket for each worker, steered by the connection's id | The id would have to name the worker for life, and the port's hand-over would have to replace a whole group. Not built. |
| **The first worker reads, and all write** | Reading is the cheap half. It serves relayed links too. |

A WebSocket moves with its link. Whoever has a datagram for a socket that it lacks sends a letter, so a relay can still write to its guest. Links of a crowd are dealt as they open and are never balanced, since each is too light to show and all wake at once.
The datagram that opens one is kept unread until it has moved, because it brings the signature and the ticket.

## Smaller causes

- **The hold.** A cold heartbeat takes about the 25 µs that make a packet "dear". So a node with a crowd held its output for up to 256 ms to save packets, which never merged. It now holds only while it has a real queue.
- **Bursts.** A tick's heartbeats left ahead of replies. They now have a queue of their own, and are spread over the tick.
- **Later.** Those who were put off returned 5,000 a second, whatever the node could take, so most were refused three times. They now return at the measured pace. That first made things worse, from 5.8 to 6.8 s: the schedule filled sooner, and a few were sent to the far end while the node idled. It now fills all 7 s first.
- **Over a WebSocket,** there are no cookies, copies of the handshake or lone acknowledgements. On one core these and the hold gained only 18.9 to 17.2 s.

## Results

The node has four threads and four cores. Clients arrive at 5,000 a second, and then make 2,000 shares a second.

| | Build, seed | All are in after | Share p50 | p99 | The clients' own lateness, p99 |
|---|---|---|---|---|---|
| 18,000 WebSockets, with links dealt among three workers only, and 10 lines a second | `852ff4f9`, 53703 | 8.5 s | 5.2 ms | 207 ms | 5 ms |
| With four, no hold, a queue for heartbeats, pushed lines, and ports for the benchmark | `fecf057a`, 53704 | 5.8 s | 3.9 ms | 63 ms | 11 ms |
| With the first datagram moved and reading on the tick; no lines | `93ec0194`, 53707 | 6.8 s | 2.8 ms | 28 ms | 20 ms |
| 40,000 over UDP, no lines | `cbb0bd26`, 53706 | Never | | | 1,737 ms |
| The same. 20 links broke, while the benchmark was 1.6 s late. | `fecf057a`, 53706 | 15.3 s | 6.5 ms | 112 ms | 40 ms |
| The same, with the benchmark's timers mended too | `93ec0194`, 53706 | 8.2 s | 3.0 ms | 32 ms | 23 ms |
| 18,000 WebSockets, with heartbeats spread over the tick and Later mended; 10 lines a second | `74b7b600`, 53710 | 4.0 s | 1.9 ms | 6.7 ms | 1.3 ms |
| The same, no lines | `74b7b600`, 53712 | 3.6 s | 2.0 ms | 8.3 ms | 2.0 ms |
| 40,000 over UDP, no lines | `74b7b600`, 53711 | 8.1 s | 1.9 ms | 8.6 ms | 1.4 ms |
| 100,000 over UDP | `74b7b600`, 53713 | Never | | | 6,619 ms |

At `93ec0194`, 50,000 followers over UDP were in after 10.5 s, and all back 19.7 s after a kill (seed 53708). Most changes were measured in groups, so their own gains are not known.
`74b7b600` also has other work on [calls and packets](packets-by-cause.md). Spreading the heartbeats helps the benchmark's threads as much as the node, and real browsers share no thread.

**With 100,000 the run collapsed:** most links broke, and 9,603 were in after a minute. The clients used 5.8 of their 6 cores and ran seconds late, while the node used 2.7 of 4. So it says little of the node, but does not clear it. Repeat it with 16 cores for the clients.

## What stands in the way

- **Idling** is unchanged on one core, at 0.38 cores for 18,000, and costs more on four: 0.46, and 1.07 for 50,000 over UDP, where each datagram wakes two threads. 100,000 on one core need a heartbeat at half of today's kernel cost alone, or a longer lease for clients.
- **After a restart** each client makes two whole handshakes, since only a finished one can say that its link is over. The refusal could be sealed with the first two agreements, or the second link could keep the connection.
- **A relay's forwarding** stays on the first worker, and a guest whose WebSocket has moved pays two more hops between threads. That was not measured.

## The uploaders' test that failed once

`so_do_those_of_a_node_that_listens_on_every_address` once lost 53 of 500 links at a load near 100. Confined to one busy core it fails twice in two runs, and so does its twin that listens on one address (one run). On two cores it passed.
The host is one thread among 500, and got a tenth of a core: it ran 2.0 s and waited 13.5 s. Meanwhile its 501 sockets held 139 MB, so a heartbeat at the back of one waited longer than a lease.
Those buffers are bounded in bytes and not in time. The test is unchanged. A fix would size them by the rate at which the node has lately read.

How little is too little, on four cores that builds also used (the test profile, `c9ebf43f`, one run each):

| Threads that never rest, beside the test | The host's share of a core | The uploaders | A thousand dials |
|---|---|---|---|
| None | About 0.3 | Pass | Pass |
| 4 | 0.12 | 17 links lost | Pass |
| 12 | 0.07 | 351 lost | 292 fail |

In the last row the clients starved too, and their own sockets held up to 34 MB. So smaller buffers at the host would not have been enough there.
In one run of CI's suite on 14 cores, the uploaders' host had 0.5 and 0.85 of a core in the two tests, and about 0.17 for the first 4 s of one, while the suite began. All three tests passed, as in the earlier runs that were logged.
