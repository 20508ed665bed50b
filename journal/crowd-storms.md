# A crowd at full size, and its storm

[The last round](crowds-on-workers.md) ended with 100,000 clients collapsing beside a full benchmark, so the node was neither blamed nor cleared. Both were at fault.

Each figure is **one run** of `bench crowd --over udp` in a `--release` build. A process can open 20,000 files here, so none is over WebSockets. Beside each run we sampled every thread's CPU, the sockets' drops and their number, which showed who was full.

## Before

`0645e641` on an idle machine of 32 cores, seeds 55601 to 55606. The clients had all the cores that the nodes left.

| | The node's cores | Result |
|---|---|---|
| 100,000, idle | 1 | 29,588 were in after 45 s. Then links broke. |
| 100,000 | 4 | All in after 20.8 s. Idle: 2.07 cores, and 25 kB each. Share p99 at 2,000 a second, beside 10 lines: 38 ms. |
| The same, killed and restarted | 4 | **11,770 were back after 35 s.** The clients used 25 of 28 cores. |
| The same, with keepers | 8 | 5,152 were back. |
| 200,000 on two nodes with keepers | 5 each | One took its 100,000. The other lost over 14,000 links, with no fault. |
| 200,000, with room for 94,000, and keepers | 6 | Nearly every link broke. |
| 50,000 followers, a line a second | 4 | p99 533 ms. 41 µs for each, or 21 µs beyond idling. |

## Causes

| Cause | How we knew | Change |
|---|---|---|
| Admission fills the first worker, so the balance gave light links sockets of their own. The kernel compares each datagram for the shared socket with all of those. | 1,100 to 1,300 sockets, and 16% of the clients' time in `udp4_lib_lookup2`, since loopback charges the sender | Beside a crowd only heavy links have sockets. There are then none. |
| Spare threads took up to 48 handshakes every 4 ms while live links waited, and the further workers' queues counted for nothing. So a node admitted until it could not keep leases. | Read, after a node with 4 cores collapsed at 4,000 a second with no spare socket | They take none while any worker has a backlog. |
| Once a crowd had stalled, the balance sorted all of it every 10 ms, and searched its plan once for each move. | Read, after a first worker ran at 99% beside idle ones, and its ledger had two elections | Light links are left out beside a crowd. The plan is searched once. |
| A Later reached 7 s at most and ended with its link, so refusals grew with the crowd. A copy of an initiation took a second place. | By arithmetic: 19,000 returns a second for 100,000 | Those who find the schedule full return 150 µs apart, for up to 30 s. The dialler remembers that for the address. |
| Each client asked a keeper who serves ten times a second. | Read | On a patient link it asks as often as it sends heartbeats. |
| The benchmark's threads read their sockets as seldom as twice a second, and lost the Laters. Each client then made a new initiation every second, at 170 µs. | Drops at its sockets, and half of its time in key agreement | They read every 2 ms, and serve the clients that are in first. |

The last change sends nothing less while the benchmark keeps up. When it is full, those who dial are late, and the report shows by how much. So its storm is then gentler than that of real browsers, and its times are longer.

**A wrong guess.** We first blamed the sockets on padded probes, since one datagram of 1,200 bytes earned its sender a socket after an overflow. The profile did not change. That rule now asks for 16 KiB in a second all the same.
A Later is remembered for an address and not for a node, because a stranger can name an address for any key, and could otherwise keep a dialler from the true one.

The sockets, the Later and the keepers' pace **were not enough** (`2558bf41`, 24 cores, seeds 55611 to 55613). With keepers, 12,918 of 100,000 were back after 38 s, and twice too many still broke every link. Of two nodes with 4 cores each, one collapsed.
That run did give a share p99 of 24.8 ms among 100,000, at 2,000 a second. The changes were measured in these groups, so their own gains are not known.

## After

`b77a61c1`, on a machine whose other cores were full.

| | Cores: nodes, clients | Seed | Result |
|---|---|---|---|
| 80,000, with room for 40,000 | 3, 7 | 55619 | 40,053 in, and no link broke. |
| 50,000, killed and restarted | 3, 7 | 55610 | All back after 21.3 s |
| The same with keepers | 3, 7 | 55615 | All in after 19.7 s, and **not back after 32 s** ([10.720](bugs/10.720-crowd-dials-keepers.md)) |
| 100,000, with 2,000 shares a second and no lines | 6, 18 | 55616 | All in after 20.8 s. Idle: 2.37 cores. Share p99 30 ms. |
| The same, killed and restarted | 6, 18 | 55616 | **All back after 31.5 s** (aim: 30). Share p99 36 ms after it. |
| 200,000, with room for 100,000 | 6, 18 | 55618 | 100,134 in, and **no link broke**. |
| 200,000 on two nodes, with 2,000 shares a second | 5 each, 14 | 55617 | All in after 45 s, with no error. Share p50 28 ms, **p99 389 ms** (aim: 25). |

The full-size rows have **no keepers**, unlike most of the earlier ones, and 3 s of load. So only the restart compares with a row above, which had four cores for the node. That no other ledger changes hands is not shown at this size.
In the last row about half of the shares made a client's first link with the other node, and the clients were 37 ms late at p99. Where its time went was not traced.

**The cost.** Where the old build did not collapse, it was quicker: the 50,000 were in after 13.5 s and not 15.6, and back after 17.8 s and not 21.3. A client of a crowd above about 55,000 may be told to wait for longer than its open lasts.

## Behind a proxy

With nginx 1.22 and `b77a61c1`, the reproductions of [11.77](bugs/11.77-url-stops-hand-offs.md), [11.78](bugs/11.78-no-http-response.md), [11.79](bugs/11.79-one-url-for-all-nodes.md) and [11.80](bugs/11.80-readdress-drops-url.md) hold. That of [11.76](bugs/11.76-pages-never-return.md) failed until [11.722](bugs/11.722-pages-return-slowly.md) was fixed, and the one for a CPU quota was not run.
Two of the workspace's pages, in Chromium behind one URL for three nodes, showed each line once and in order. A line took 148 ms after the proxy's restart, 374 ms after a move, and 10.5 s after a kill of the new home. That was one run by hand, in the `dev` profile.
The page has no loop for recovery, and uses `retry` and `resuming`.

## What stands in the way

- **100,000 idle on one core** is missed by a factor of two, and 20 kB by a quarter. They send and take 82,000 datagrams a second at 25 µs each. NATS pings every two minutes, and took next to nothing, with 25 kB each.
- **A follower** costs 21 µs beyond idling and 41 with it, against an aim of 20. NATS 2.9.10 took 23 µs earlier, without encryption, and was not run again. Nothing was changed for this.
- **Initiations share a socket with live links,** so a flood that the first worker cannot read drops both alike. A second socket, steered by the first byte, would end that.
- **The tests of 500 uploaders and of a thousand dials** still need a tenth of a core or more for their host. A longer lease, or a lower priority for the clients, would make them less strict. They need the runtime's sockets on virtual time.
