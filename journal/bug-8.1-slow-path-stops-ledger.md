# 8.1 One large save on a slow path, or a slow sync, stopped the ledger

**Found by** three models: one testing the ledger's disks, one reading the code, and one trying other systems' public bug reports.

**How it showed.** At 10 Mbit/s a save of 7 MB failed after 30 s, and no later write or revocation ended. Each keeper was sent 147 MB. Syncs of 5.5 s did the same with no keepers.

**Cause.** There were two. A write with no outcome after 5 s was proposed again, and only the newest copy was awaited, so a write that took longer never ended.
And an entry travelled as one message, which heartbeats waited behind and which went on being sent after its call was given up. So the lease lapsed and keepers stood for election.

**Fix.** A write is proposed again only after an error or an election. A large request goes in parts, one at a time, each with its own time limit. Their size follows the path: it doubles
while a part adds under 0.15 s to the round trip, and halves at 0.45 s. No lease or election time has changed.

A second lane for heartbeats was the other choice. It would not have mended [8.2](bug-8.2-small-budget-stops-ledger.md), nor withdrawn a request that was given up, and the ledger's simulation could not have run it.
Parts of a fixed size were too slow on a long path or too long on a slow one.

**Tests.** `sim/slow.rs` in grano-ledger: 7 MB at 2 and 10 Mbit/s with no election, syncs of 6 s, and parts that are lost, late or repeated. The simulated network gained an uplink for this.
My first version of the test demanded that the second keeper catch up faster than the line allows.

**Cost.** A request of over 32 KiB takes a round trip for each part, so a path of 100 ms carries at most about 10 MB a second to each keeper. Earlier releases cannot read parts.
