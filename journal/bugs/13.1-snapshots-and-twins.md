# 13.1 Snapshots and second processes outlive a revocation

**Found by** a model comparing the documents with the brief. One part is fixed. For the others no fix is possible.

## An older process that reaches a keeper: fixed

With `takeover` off the home's lease has no end, and the keepers' entries go to the newer process. So nothing ended the older one's leadership.
Now a keeper refuses its next message, and it stops serving. Writing that test also showed [1.22](1.22-older-process-resumes.md), which has the design.
My first fix compared leaderships in the members' reports. It stopped the deliveries, and left that loss of data.

**Test.** `grano-ledger/src/sim/outages.rs`, `with_takeover_off_an_older_process_stops_serving_once_it_reaches_a_keeper`.

## An older process that reaches nobody

With no keepers, or with `takeover` off, a node must serve while it hears from no other. What it sees is then the same whether or not a second process has started elsewhere, so it serves in both cases.
The second could instead refuse to acknowledge a revocation until the first is known to be dead. But a dead machine and one that is cut off look the same, so no lost machine could be replaced.
The only way out is a lease, which is what `takeover` is. On one machine, `LOCK` keeps a second process out of a folder.

## A snapshot of the whole disk, with no keepers

Take two runs. In one, the power fails at time T and the node starts again. In the other, a snapshot is taken at T, a ticket is revoked, and the snapshot is put back.
The starting node reads the same bytes in both. The brief requires the ticket to work in the first and not in the second, so something outside the snapshot has to tell them apart.

| Candidate | Why not |
|---|---|
| The files' change times | A snapshot keeps them, and `chown` moves them. |
| The wall clock | It shows a gap in both runs. |
| A count in memory | Putting a machine's disk back takes a boot. |
| The ticket's holder | She is the one who gains. |
| Closing every grant at each start | Tickets must survive restarts. |
| Another volume, or another machine | That is the witness, and keepers. Both exist. |

The expected failure, `snapshot_revives_ticket.py`, stays as a record of the limit.

## A snapshot of the node's volume, with no reboot: fixed

The count in memory was first rejected outright, on the guess that the witness tells wherever there is no boot. But `grano init` puts the witness beside `data`, so rolling their
one volume back takes both, and needs no boot. The expected failure did just that. A node with a witness now also counts its writes in `/dev/shm`, at one more `pwrite` for each sync.
The file is named by the folder's path and the node's key. The lock's inode, which names a pledge, would miss a snapshot that is mounted as another device.

It has a price. A home that is put back to before its keepers, with its old configuration, now knows itself for a copy. It closes its grants where it served revoked ones, but its keepers then stop, as after any restore alone.

**Test.** `cli/copies.rs`, `a_snapshot_with_the_witness_revives_no_ticket_if_the_machine_has_not_rebooted`. The expected failure now erases the count, as a reboot does.

## A copy for a drill, while the real node is stopped

A copy that is given the real key, `keepers` and `keeps_for` is exactly what replaces a lost machine, and that must work. It catches up before it serves, so it revives nothing, and the real node then refuses to start beside it.
A copy without those settings calls nobody.
