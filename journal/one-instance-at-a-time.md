# One instance at a time

## The problem

A key's next instance should be made only once its last has gone. Two fixes of [6.65](bugs/6.65-two-instances.md) had left two exceptions, and the first had freed objects that were held ([12.181](bugs/12.181-freed-while-counted-as-held.md)).
We looked for one rule that has neither. The two exceptions turned out to have different roots, and only one can be removed.

## The rule

**A node drops an instance only once no other peer's reference to it works, and makes no next one before that.** It used to go on after 5 s if the instance was of the same term. It now always waits, and an open fails after 25 s.

That exception was for deletions. Only a facet's restore function knows whether it can do without the deleted object, `delete` had to know that before it returned, and the facet's own method may be waiting for `delete`. We had argued that these three leave no way out.
The wrong step was the second. `delete` must *stop* what came from the facet's grants before it returns, but need not know whether that is for good.

So after 5 s it *suspends* those grants: it closes their gates as broken, waits for them as a revocation does, and returns. A descendant then opens only behind a successful restore of the facet. The sweep finishes the deletion when the old instance has gone.

| Question | Chosen | Others, and why not |
|---|---|---|
| What makes a suspension last | The deletion's own record, which a new gate of a facet's grant looks for | A flag in each grant would race with their revocations. A set in memory would let a re-share open after a restart, though `delete` had returned. |
| When to suspend | When the wait for the last instance says that it has taken 5 s | At once would give holders a break in place of `Revoked`, for any method that is merely running. A timer in `delete` could not tell a slow method from a slow restore. |
| Failing `delete` instead | | A facet that deletes its own object would always get an error. |

**Costs.** A suspension breaks the re-shares' references even if the facet turns out to last. While a deletion is unfinished, a facet whose restore fails keeps its descendants from opening. Making the gate of a facet's grant reads one more prefix of the ledger.
An old instance's `&self` calls end after 10 s of waiting, where they used to run on beside the next.

## What no rule can reach

Take an object that was given to `mint_for`, has a restore function, and is held by another peer's plain reference. Cut its node off from its keepers, but not from that holder. Three things are promised:

1. Her reference works, since it needs no ledger and a held object is never freed.
2. Its ticket opens at a keeper.
3. The key has one instance.

The home and the keeper cannot talk, so one of the three must go. None of these was built:

| Give up | How | Against it |
|---|---|---|
| 1 | Put the term's gate on every reference to such an object | A takeover would end objects for good that programs hand out, as `federation` does. References from before the mint need a scan of every export. |
| 1, later | Break them when the ticket is next opened at home | It is 12.181 with a notice, and both instances still run during the takeover. |
| 2 | A keeper refuses such keys, and the home reuses its instance | Tickets no longer outlast their host. |
| 3, unseen | Put the restored state into the old object, or let tickets open that again | One side's changes vanish with no error. |
| The pattern | Refuse that mint on a node with keepers | `mint_for(&grano::this(), ..)` is how a holder asks for a ticket, and most such objects are harmless in two copies. |

So the third goes, as it does for a program that calls its restore function itself. It was later [refused](bugs/6.65-two-instances.md#the-object-that-another-peer-holds) for types that do not allow it. A program that needs one instance hands out what the ticket opens.
