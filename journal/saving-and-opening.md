This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# Why `micro save` and `micro open` are still slow

Both ran at about a third of 94158cd's rate. Neither goal, that rate and 1.5 times it, is met. The builds had no LTO, and single runs on the shared machine varied by a third.

## Saving

Of the host's one core, Raft and the ledger take 25%, sending replies 18%, and the method with its save 24%. Half of that last part is encoding the state and checking that it would load.

- **One task for all a tenant's commits.** Each save spawns a task and sets a timer, and commits come in order, so one task could await them all. It was slower in four alternating pairs:
  55, 42, 53 and 55 thousand saves a second, against 92, 66, 85 and 57. I did not find out why, and did not keep it.
- **Larger entries.** A ledger in memory commits at once, so an entry has only the 13 to 15 writes of one visit to the tenant. Waiting 1 ms after each entry made that 100 to 150, and gave
  85, 105 and 116 thousand against 64, 86 and 83. It would hold a caller with eight saves in flight to 8,000 a second, and a disk's sync gathers writes anyway. It was not kept.

So a third of the gap is the price of each Raft entry, which only a ledger in memory pays so often.

## Opening

An open costs the host 22 µs, where creating an object costs 4. No one part explains that.

| Part | Share of the host |
|---|---|
| Reading the grant, twice | 15% |
| The rest of checking it, and making its gate | 10% |
| Finding the object's slot, and restoring it in a task with a time limit | 20% |
| Freeing the object and its gate | 8% |
| Packets, and the protocol's other steps | The rest |

The second reading is under the lock that keeps an open from racing with a revocation, and finds the record in the cache. The task keeps the time limit when a restore blocks its thread. Both stay.
