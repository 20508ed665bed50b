# Parents and indexes of grants

## The problem

A ticket that a method minted with `mint` outlived the grant that its call came through, and nothing showed who had
re-shared to whom. Finding one object's grants meant reading all of a tenant's. Once every mint in a method has
parents, chains and grants with many descendants become ordinary, so they had to be cheap.

## What a record names

| Design | Bytes of ids in a chain of 1,000 | Open | Revoke |
|---|---|---|---|
| Every ancestor, as in 0.1.0 | 8 MB | reads every ancestor, each time | one write |
| No check at open: revoking deletes the descendants | 16 KB | one read | a write for each descendant, and a mint can cross it |
| Direct parents only | 16 KB | reads the ancestors that have no gate in use | one write |

The first two were rejected on paper. With the third, `grano bench ledger sharing` gave these, in one run each on a busy 32-core machine:

| | 100 links; 100,000 descendants | 1,000; a million |
|---|---|---|
| First open of the chain's end | 0.56 ms | 4.5 ms |
| Later opens, against the chain's start | 0.06 against 0.05 ms | 0.08 against 0.08 ms |
| Revoking, with every descendant held open | 24 ms | 146 ms |
| `grano ticket revoke`, with none held | 0.03 s | 0.06 s |
| `grano ticket list` of another object | 0.02 s | 0.03 s |
| `grano ticket tree`, whole | 2.2 s | 15 s |

The price is that the descendants' records stay after a revocation, and a listing must skip them: 3 to 5 s for a million.
Deleting them straight after the revocation would make `revoke` of a child answer `true` or `false` by chance. So the
hourly sweep deletes them, and a listing that skips 4,096 calls it early. The million were gone about a minute later.

0.1.0 would read such a record, check only the direct parent, and open a grandchild of a revoked grant. That is why the folder's format became 2.

## Who closes the descendants

The first draft kept its own table of children and closed each descendant's gate, so that a reference had one gate. It was
written before gates had parents, and was dropped without being run: it repeated what the vat's gate sets do.

## Indexes

A mint writes one entry under its object's name and one under each parent, in the record's batch. Names are not hashed,
so that the facets below a key can be found by prefix. In two pairs of runs 0.1.0 minted 36,000 and 67,000 a second, and
this 51,000 and 45,000. The machine was too busy to tell the cost; 0.1.0 reached about 70,000 on a quiet one.

Old grants are indexed before the ledger is served: 1.4 s to start with 100,000 and 5.7 s with a million, against 0.6 and
0.8 s for the next start. In the background, rewriting a record could undo a revocation, and a deletion could miss a grant.

## Deleted objects

Listings already hid a deleted object's own grants, but not its readers' and folders'. And hiding is no longer enough,
because a hidden grant can have descendants for other objects, with nothing left to revoke them by. So a deletion revokes first.

Only a restore function knows what a facet stands on. Recording that at each restore misses tickets that were never
opened, and all old ones. Revoking whenever a restore fails would destroy tickets over a passing fault. Instead the
deletion tries the restorable objects that are named after the deleted one, and revokes those that fail for want of it.
A facet with an unrelated key stays listed.

## The same facet twice

`mint_for` refused a second facet under one key. Simply allowing it would have been wrong: the first facet holds the first sharer's
reference, and as the name's one instance it would have tied every later ticket to that sharer. Such a facet is no longer kept.
