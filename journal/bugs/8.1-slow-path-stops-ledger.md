# 8.1 One large save on a slow path, or a slow sync, stopped the ledger

**Found by** three models: one testing the ledger's disks, one reading the code, and one trying other systems' public bug reports.

**How it showed.** At 10 Mbit/s a save of 7 MB failed after 30 s, and no later write or revocation ended. Each keeper was sent 147 MB. Syncs of 5.5 s did the same with no keepers.

**Cause.** There were two. A write with no outcome after 5 s was proposed again, and only the newest copy was awaited, so a write that took longer never ended.
And an entry travelled as one message, which heartbeats waited behind and which went on being sent after its call was given up. So the lease lapsed and keepers stood for election.

**Fix.** A write is proposed again only after an error or an election. A large request goes in parts, one at a time, each with its own time limit. Their size follows the path, from 2 to 256 KiB,
so that each adds about 0.25 s to the round trip. No lease or election time has changed.

A second lane for heartbeats was the other choice. It would not have mended [8.2](8.2-small-budget-stops-ledger.md), nor withdrawn a request that was given up, and the ledger's simulation could not have run it.
Parts of a fixed size were too slow on a long path or too long on a slow one.

My first parts were of 32 KiB to 1 MiB, and their size was remembered for ever. A model that tried to break the fix showed two holes: a path that had been fast and fell to 2 Mbit/s
still cost the home its ledger, and at 300 kbit/s even the smallest part missed its time limit, which was worse than before. Now a measure is believed for a second, and parts can be much smaller.

That left a path that falls in the middle of a request, with a large part on its way to each keeper. Calls on one object keep their order, so heartbeats waited behind that part.
Large messages now go to a second object of the keeper's, and the link lets heartbeats pass them. Smaller parts would have cost every long path its speed.
On three processes, with the home's line cut from 30 Mbit/s to 300 kbit/s during a save of 7 MB, the home lost its ledger in 7 of 8 runs before, and in none of 8 after.
It still did in one run that fell to 250 kbit/s behind a queue of 50 ms. My reading is that what the transport had already sent then takes longer than a lease to send again, which is an outage like any other.
That is open, and `line_falls_during_save.py` shows it.
Sending the node's own small calls as urgently as hand-offs, past what waits to be sent again, did not help: 4 of 4 runs lost the ledger, against 3 of 4 without.
By reading, a batch behind a gap of more than four must wait for it all the same, since that is how a link tells its process from a copy.

**It is no limit of the line.** The claim was that a line which passes no heartbeat looks like a dead home. But 250 kbit/s has room for 150 datagrams of 200 bytes a second.
So a second process sent such datagrams over the same line while the script ran, on a loaded machine:

| Sent every | Home lost its ledger | Longest gap between datagrams in those runs |
|---|---|---|
| 0.5 s | 3 of 4 runs | 0.8, 3.1 and 3.7 s |
| 0.1 s | 5 of 5 | 1.2, 2.3, 3.0, 5.3 and 5.9 s |

In three of the eight, plain datagrams would have kept a lease of 2.5 s. In the rest they were dropped too, and nothing but the home's machine was filling the queue.
A cure needs both a transport that backs off sooner and heartbeats that wait for no gap. Neither is built.

**Tests.** `sim/slow.rs` in grano-ledger: writes at 0.2 to 10 Mbit/s with no election, syncs of 6 s, and parts that are lost, late or repeated. The simulated network gained an uplink for this.
`a_heartbeat_passes_a_part_that_is_on_its_way`, in `grano/src/durable/node_bootstrap.rs`, shows the second object.
My first version of the test demanded that the second keeper catch up faster than the line allows.

**Cost.** A request of over 8 KiB can take several round trips, so a path of 100 ms carries at most about 2.5 MB a second to each keeper. Earlier releases cannot read parts.
