# Taking the journal back from fjall

## The problem

The ledger kept its records in fjall, with checks around it ([ledger-store.md](ledger-store.md)). Tests with damaged
folders and exhausted limits showed faults that no check around it could cure. Each was then found in its source.

| Seen | Cause in fjall 3.1.13 |
|---|---|
| A refused start had deleted the tables, or cut the journal. | Recovery repairs as it reads. A keyspace with no `current` is deleted, and a journal is cut at its first bad record. |
| A lost page in an unsynced write stopped a start. | A bad checksum is an error even in the last record, where a bad tag is taken for the end. |
| Damage, and a lack of descriptors, were both blamed on a full disk, and were final. | Any error in a worker sets one flag, and the cause is only logged. |
| Flushes stopped, and memory grew. | Each write to a full memtable queues a message. Once 1,000 are queued, the only worker can block on sending to itself. |
| A start aborted, asking for 172 GB. | Below lsm-tree, a count in a table's list of contents is used before its checksum. |

## Options

Only the last was built. The others were judged from the source.

| Option | Outcome |
|---|---|
| Two workers | Cures only the deadlock. The first worker passes compaction messages back to the queue, in a loop, while the other is busy. |
| No workers, and our own thread | Journals are rotated only in the private worker loop. |
| Reopen fjall after each error, and try each start on a copy | The journals would be copied at each start, and a moment without descriptors would end every leadership. |
| Our own journal and upkeep, on lsm-tree, the tree inside fjall | Chosen. |

The files keep fjall's layout and encoding, so there is no migration and an upgrade can be taken back. fjall still lays
out a new store, and a test opens ours with it. We killed a writing process 400 times, changing between the released
code and this every ten kills, and lost nothing acknowledged.

lsm-tree also deletes unlisted files when it opens. So a start first opens it through symbolic links, and replays the
journal twice. With 4 KB writes, one at a time, for 30 s on a shared machine, unoptimised:

| | fjall | Now |
|---|---|---|
| Writes | 37,480 | 38,437 |
| Peak memory | 115 MB | 98 MB |
| The restart that followed | 0.06 s | 0.16 s |

A failed flush can leave `current` naming a manifest that a second try would overwrite. So the pointer is put back, and
the unfinished tables are removed, before each retry.

## A member that has failed

The others cannot start until it reports, so it now answers from memory. The simulation settled two details.

- Answering as usual made keepers defer to a failed home in elections, and a takeover missed its 9 s. Its report is now
  a different reply, which only a starting member accepts.
- It reports only its synced entries. With that taken out, a failed home reports an entry that it never sent, and the
  others wait for that log.

## Wrong guesses

We expected 5,000 writes of 4 KB a second to show the deadlock, and then a compaction held up by a pipe. Neither did: a
write must also refill the queue between the worker's receive and its send. Unsynced writes straight to the store showed
it in three runs of four.

We expected one flipped bit in that count to abort the process. It asked for 86 GB, which a machine with 125 GB granted.
