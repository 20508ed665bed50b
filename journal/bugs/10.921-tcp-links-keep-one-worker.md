# 10.921: a node whose links used TCP never got a second worker

**Found by** a model looking for the main job's limits, with `workloads/no-udp.toml`.

**How it showed.** A surge failed with about 500,000 errors while half of the machine was idle. Node 0 had one full worker, and 17,000 messages waiting.

**Cause.** The first worker lent only links that datagrams carried.

**Fix.** An open TCP connection is one more kind of *berth*, beside a UDP socket and a WebSocket. So the choice of links, the letters, the recall and the rule that no result may be waiting are the same code for all three.
The connection goes whole: its keys, its cursor, a half-read record and what the socket has not taken. Registering it with the new worker's poll reports any input and room that it has then, so no edge is lost.

Only the first worker makes or ends a connection. A further worker stops using one that has failed or gone unheard, and gives its link back. If the route drops one that is away, because the other end has dialled again, that is noted and done on its return.

A link on TCP tries datagrams again every 30 to 60 s, which only the first worker can do.

| Option | Verdict |
|---|---|
| The first worker goes on with the route while the link is away | Rejected on reading. It would judge without the link's stalled datagram connection, which has gone along. |
| The link comes back whenever its route is due | That is every 4.5 s, for a check that its worker makes anyway. |
| **It visits the first worker when the route would dial, and goes again** | Chosen. Links that must leave their UDP socket already did so. |

**Tests.** `tests/streams.rs` in `grano-runtime`. Both ends move at random under more load than their sockets take, through a relay that cuts records into pieces. Every reply is checked, and no second connection may be made, since that would mend a loss. Others reset, stall and close a connection that a further worker has. Before the fix none of their links moves.

**The workload.** On a quiet 32-core machine, 46ccde07 ran the whole of it with seeds 72111 to 72113. All three runs were valid, with no error or broken reference. The share p99 excess was 29, 26 and 24 ms, and that of the worst second 95, 62 and 33, on 13 cores. Node 0 had three workers in the surge.

**Cost.** None to links on UDP. A crowd on TCP is balanced by load, and is not dealt among the workers as it comes.

That workload also met [BBR's pauses](../bbr-pauses.md).
