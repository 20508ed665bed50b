# 1.44 A salvage gave up sound objects beside a lost block

**The problem.** A lost block was known only by its range of keys. A table holds only the keys that were written in its time, so a block of 4 KiB can span whole tenants.
A document that was made after the damaged table had been written could then only be deleted. Reading the code showed three more losses with the same root:

- A tenant whose index of facets lay in the range lost its facets' grants, and one whose receipts lay there lost its saved references.
- An older value in the range was erased if the damaged table's filter might have its key. Below the first level a filter is wrong about 1 key in 120, so an object with a thousand rows in the range would nearly always lose one.
- A lost value counted as a loss even if it had been replaced since, or was a removal.

| Option | Verdict |
|---|---|
| A count of rows in each object's record | This was the plan. Each new row would rewrite a record of up to 8 MiB. It cannot show that a large save's log is lost, does nothing for objects that an earlier release saved, and cures neither of the first two losses above. |
| A count under a key of its own | One more write for each new row, with the last two faults still |
| A digest of the rows | It needs each row's old hash in memory, and a further write for every save. |
| Filters of 32 bits a key | It cures only the second of those losses, and filters are pinned in memory. |
| **A second copy of each table's keys, in a file beside it** | Chosen. A salvage then knows each lost key, and whether it was a removal. No record changes, and no save does more. |

The store's background thread writes the list after each flush and compaction. Its check of the tables, at each start and then daily, writes any that is missing or damaged, so a store of an earlier release gets its lists too.
A list is named after its table's checksum, since ids can be used again after a crash.

**Cost.** Each new table is read once more, from the page cache. The list takes about 5 bytes a key, and whatever that key does not share with the one before.

**Limit.** If a list is lost together with a block, or the block was damaged before the list was written, the salvage still goes by the range.

**Posts.** A salvage did nothing about a sender's records, so it also lost posts that were in sound blocks, and its log named no tenant for them. Each was staged by losing one row.
Without its row in the timetable, an alarm never rang. Without its stream's row, an object numbered new posts from 0 and wrote them over those that waited. Without its counts, it had rung more alarms than it had set, and could set no more.
All three follow from the posts and alarms themselves, so the salvage rebuilds them for each tenant that has lost anything. Setting the sender aside, as for a lost row of its state, would have been shorter, but gives up sound data.
