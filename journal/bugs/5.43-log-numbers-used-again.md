# A log that uses its numbers again

A reader resumed from the number of her last item. A log that was replaced, or restored from a backup, gave that number to another item,
so she went on in the wrong list with no error. A test that replaced a log under a resuming reader showed it.

| Option | Why not |
|---|---|
| Never use a number again: keep the highest with the object | A restore forgets that too. |
| Number items by the clock, as Redis streams do | Numbers stop counting from 1, which the stock document's saved lines do, and it trusts the clock. |
| One random name for each log | A restored log has the same name. |
| The ledger's count of restores in the position | It fails every reader after a restore, also one who has lost nothing, and misses a replacement. |
| A chain of hashes of the items | It needs no storage, but a migration changes the bytes, and forgetting breaks the chain. |
| **A random mark for each item, saved in its key** | Chosen. |

A position is the number and the mark. An item is pushed once, onto one list, so a log that has that mark there has all her earlier items too.
The key also holds the mark before, since her last item may be forgotten while her next is not. That costs 11 bytes a row, and misses one wrong resume in four billion.

A position is text, because JavaScript's numbers have no room for both parts. A bare number is still accepted, for "the last ten lines".
Rows that a `Table<u64, T>` saved keep their keys, and count as mark 0.
