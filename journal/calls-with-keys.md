# Calls that run once

**The problem.** A client that gets `OutcomeUnknown` for a payment can pay twice or not at all. Posts solve that only between saved objects.

## Where the key goes

| Option | Verdict |
|---|---|
| An option on the call | A new field in a frame, in both client packages and in the command, and OCapN has no place for it. Not built. |
| A wrapper such as `$once(key, call)`, like a post | A customer holds a facet, which would have to carry the key past its own method unseen. Not built. |
| A table of keys in the object's state | Loaded whole, and migrated with it. Not built. |
| A parameter that is marked `#[once]` | Chosen. Every client can give one already, a facet forwards it, and a caller cannot leave it out. |

The receipt is two rows in the turn's own write, so it takes no sync, and a first call takes one read. Methods without a key compile as before.

Errors are kept too. Otherwise a late copy of a payment that was refused could succeed, after its client had been told that it failed.

## Whose key it is

The plan was to scope a key to the whole path of grants. But another node's gate has no lasting name without a round trip, which a synchronous turn cannot make.
Using the grants that happen to be known here is worse than using fewer: a takeover or a move changes which those are, and the repeat would then run.
So the scope is the host's own grant. Guests behind one folder share it. One who guesses another's key can get that call refused, or with its exact arguments make it early and see its result. She cannot make it vanish unnoticed.

At first that grant was `grano::grant()`, which a forward keeps and a method's own call does not. So behind a facet that awaited a check before it paid, all tickets had one set of keys:
Bob's `pay("rent", 5)` paid nothing, and returned Alice's balance. Such a call already inherited its method's membranes, for `access()`. Going by those was the first try, but they lack a first-contact ticket, and are absent if the caller works for some other peer's share, so her repeat could run. So a call inherited the grant itself.

That left one-way messages, posts and tasks (5.42), where two callers' payments were again taken for one. The root was that the key travelled as data, and its owner as context.

| Option | Verdict |
|---|---|
| Refuse a keyed call whose caller is unknown | A one-way message would be lost in silence. |
| Carry the grant in one-way messages, letters and tasks too | Three more places, and still wrong for `tokio::spawn`, another node, or a key that waits in saved state. Not built. |
| **Put the owner in the value** | Chosen. A `CallKey` that is read as an argument gets the method's grant in front. The vat's inheritance is deleted. |

Text cannot be passed for a `CallKey`, so a facet that would lose the owner does not compile. Another tenant's facet now tells its own guests apart too.
A facet can still merge its callers on purpose, with `CallKey::new`.

A folder runs no method on the way, so its guests still shared keys at another tenant's object ([5.44](bugs/5.44-keys-shared-by-guests.md)). Lent gates now have lasting names, and the scope is all the grants that a reference depends on.

| Option | Verdict |
|---|---|
| Take only keys with a UUID from a caller who cannot be named | Built and dropped. It refused the manual's own keys, and two guests with one invoice's UUID still met. |
| The last grant that the reference passed through | The order of a set of gates depends on which of them are local, so a repeat could run after a move. |
| The grants that are no other's ancestor | A host cannot see how two lent gates are related. And a guest could hide her grant, by adding a gate that claims it as an ancestor. |
| **All grants, with their ancestors, as a set** | Chosen. It is what a revocation goes by, so no placing changes it, and a guest can only add to it. |

A forward brings its caller's gates, and a facet's own call does not. Both must give one key, so grants that the key's text already names are left out of the set.

A receipt holds no reference. One that did would lack the gates of whoever repeated the call.

## Retrying

`Failed` does not always come from the method: a host says so for a save that it undid. So `retry` believes only the second in a row, which the receipt makes harmless. That was too few for a facet's lost forward, which now has [a mark](bugs/7.48-forwards-break-is-failed.md).
An open said `Failed` too, if a facet's restore function could not reach another node. So a retry and a resuming reader gave up 30 s into an outage, with a kind that means that the method ran. Such an open now says `NotDelivered`.

## A salvage

A salvage could lose a receipt and keep its change, so that a repeat ran again. Each receipt has a second row, for its expiry, and that now rebuilds it without its result.
If both kinds of row were hit, nothing says which keys were used. Dropping the tenant's grants would end reading too, and refusing all keys for 30 days leaves no way out.
So only the tickets from before the salvage are refused new keys, for those 30 days. A restore needs none of this, since it loses a change together with its receipt.

## The quota

A tenant's total would let one holder stop everybody's payments, and a count of live receipts has two writers: the turn and the sweep.
So the quota is for one object, one grant and one day. Its count is one more note, which expires as a receipt does. A first call now takes three reads and four rows, in the same one write.

## The trial

`examples/workspace/trial.py` has three payers, a writer and a reader go through three kills, an upgrade that migrates the accounts, and a kill of all nodes. Each payment is followed by a repeat of an earlier one.

The first test of repeats sent them 600 calls apart, and passed without the memory of uncommitted receipts. It now also sends each twice in a row.
