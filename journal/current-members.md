This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# Knowing that a member is up to date

## The problem

Three faults had one cause: a member judged itself only by the checks of its start.

- A keeper that was cut off for good, and 1,000 writes behind, said that it was in step. The manual says to stop a member
  when the other two say so, which would have stopped the ledger.
- A home with an empty disk, still waiting for a keeper, gave a backup with no tenants in it.
- A backup copied the whole store. That included the Raft log, which keeps up to 32 MiB of applied writes, so a removed
  tenant's documents were in every backup until that much more had been written.

## Who can tell

| Option | Why not |
|---|---|
| A follower has heard from a leader within a lease | Heartbeats reach one that is a million entries behind, and one whose answers are lost. |
| Its log reaches the commit index in the latest message | Under steady writes the keeper that gets batches never does, and the index is held back on purpose. |
| The leader names a goal, which the follower keeps until it meets it (chosen) | |

The goal is the leader's applied count. It is left out if the leader has not heard that follower within a lease, which covers
one-way cuts. A follower that meets a goal knows that it was current when the goal arrived. In step means that this was less than a
lease ago, and a backup waits until it is later than its own start. So a backup on a keeper also holds every write that was
acknowledged before it.

A keeper that has been replaced hears from no leader either, and would have failed `/readyz` and refused backups for ever. It
now learns from the others' reports that it is no member.

The price: a home that has lost both keepers gives no backup, since it cannot tell that from a keeper having taken over. Its folder
can still be copied. With takeover off it can tell, and does give one.

## What a backup leaves out

It holds the records, and only the log entries after the last that was applied, as if the log had just been compacted.

A removed tenant's rows are deleted in the background. Deleting them before `remove_peer` returns would take as long as the tenant
is large, and would not cover a crash halfway. Leaving the rows out of the backup would leak them on the keepers: a restored home
would find nothing to delete, and then drop the note that they need deleting. So the backup keeps their keys, with empty values.

## A copy that never ended

A member that needs a full copy then needs the entries that follow it. Under 10 MiB/s of writes, a copy of a million tickets
outlasted two compactions, so those entries were gone and another copy began. Compaction now waits while a copy is being sent. The log
can grow by the copy's time multiplied by the rate of writes, and a member that stops answering ends the copy within about 10 s.

## Found on the way

The new field changed the fates of the simulation's packets, and a home then took 3 s to get its group back. openraft reads a backoff of
`"100ms"` as the start of a doubling, up to a second, and waited that out twice after a snapshot. It had been meant as a constant, and now is one.
