# Moving a tenant

A tenant was tied to its first machine for life. It could not leave a busy neighbour, and no machine could retire.
The protocol was settled beforehand with a small model: copy, cut, and three commits, of which the source's *Gone* alone decides.
This entry is about what the model left out.

## Ending one tenant's term

Gates, loaded objects, couriers and every write belonged to a ledger's term, which all its tenants shared.

| Option | Verdict |
|---|---|
| Remove the peer and close its gates, as a removal does | Not built. A closed gate reads as a revocation, which is final for the holder of a child's ticket. And a drain could not tell which of a neighbour's messages came through this tenant's shares. |
| A flag for each tenant, checked at each write | Not built. A move can be called off after its cut, and a tenant can come back. A task from before the cut would then write under locks that no longer exist. |
| A term for each tenant, which shares the rest with the ledger's | Chosen. Nearly all code already took its term from `tenant.serving()`, and treats its end as a takeover. Six places that start from the ledger's term had to ask for the tenant's. |

Its `Tenure` is a *part* of the ledger's, with the same lease. A reference through the gates of two tenants on one node now checks two tenures, where it checked one.
Loans are counted in both, because the list of lenders is read for each batch and must not grow to thousands.

A ledger's drain waits for every one-way message on a promise, whoever sent it, since that may settle on one of the ledger's objects. For one tenant that would make
a neighbour with a slow promise a laggard, and refuse its sends. So a tenant's move ignores other tenants' promises, as it must for those of other nodes.

## Copying without knowing the records

All of a tenant's keys lie under three prefixes. One pass copies them, while a watch notes each key that is written, and further passes send those keys' present values.
Replaying the batches in order was the alternative. It needs memory for every value, and sends a hot row once for each write.
The cut comes after a pass of under 100 ms, or after three that gained nothing. A tenant that saves faster than it is copied is not slowed down first, so its pause is longer.

Three things in those records depend on their ledger.

- **Generations.** Grants and streams of posts hold the ledger's count of restores. Rewriting them would tie the copy to each kind of record. Instead a tenant keeps its own count, which rises with its new ledger's.
- **Parents at a neighbour.** Grants, alarms and saved references name these by key alone, on both sides of the move. Rewriting the neighbours' records in step with *Gone* would be an unbounded write. Instead each ledger
  records that the other tenant is away, with its signed address and the secret that its seals are made with, and such a parent is read as a remote one.
  To find the neighbours that a tenant names, the copy searches its records, other than objects and rows, for their keys. Sending all neighbours would have cost 2,000 records for each of 2,000 tenants.
- **A type's versions.** Both ledgers must be at the program's version, with no migration under way. The destination takes the wider of the two schemas.

## The pause

References break just before *Gone*, and not at the cut. So until then a failed move costs the tenant's ungated objects nothing, and holders come back only when there is somewhere to send them.
An opener used to ask around after 0.5 s, and then every 2 s. Now the old home says at once that the tenant has moved, and holds that answer until the new home serves.

`examples/move_pause.rs` moves a tenant among three nodes that keep each other, with 16 writers on it and one on a bystander at each end. With 1,000 MB in rows of 10 kB, all on four cores of a loaded machine,
the copy took 33 s. The tenant's longest pause was 449 ms, of which `keep_open` waits up to 100. Bystanders had no error, and their longest wait for a save was 484 ms. That is one run, and no result.

The destination need not wait 18 s before a revocation if every holder of a gate has confirmed its closing, so the source waits up to 250 ms for that.

## What the model had wrong for us

- It lets a restored source make any node drop its ready copies, since a restore may lose data anyway. But a ledger that was only copied or forced counts as restored, and may hold *Gone*. Dropping the copy would then lose the tenant.
  So only copies of tenants that the asker still holds are dropped.
- A source that has no record of an attempt says no. One that has lost its disk would so destroy the only copy. It now says nothing unless it has the tenant, and the operator can force the copy.

## Wrong guesses

- An unfinished copy was at first dropped only after two minutes of silence. The crash tests waited 90 s for its records to go, and failed. The destination now asks the source about unfinished copies too.
- I expected a call that is piped on an open to fail at the old home if the ticket has no keepers. It is sent on, since none of it can have run.
- A run of posts was marked with the ledger's term. By reading, a tenant that left and came back within one term would have taken its own earlier letters for those of a resumed snapshot. The mark is now its own term's.
- A move that was called off after its cut began the tenant's next term at once. By reading, on a stalled ledger that term could load an object whose last save was still queued. It now waits for the queue.

## One tenant's backup

It is what a move would send, read from one view of the store. A restore arrives as a move does, with its grants closed, and the whole fleet's word that the tenant has no home replaces the source's.
Restoring over a live tenant was left out. Both sets of records have the same keys, so that could not be atomic.

## What a model that tested it found

It ran 970 moves on separate processes, through kills, pauses, drains, emptied disks and the retirement of every node, with keyed calls, posts, logs and revocations. That showed no fault. These came from reading, and from the manual's recipes.

- **Gates outlasted their tenant's term.** Their table is the ledger's, and of its three readers only an open knew that a gate could be from an earlier stay. So a revocation closed only such a gate, and an open that came before the
  commit made a new one, which nothing ever closed. And `reopen` took the gates that a removal had closed for revocations under way, so a restored tenant's busy tickets stayed closed. Now no reader is shown such a gate.
  Emptying the table at the term's end would have cost a pass over every tenant's gates.
- **A restored ledger deleted a tenant that had left it and come back.** A higher count of moves was taken to mean another home, though the notice named this very ledger. It now keeps the tenant, and takes the count.
  It still gives up a tenant whose last home has lost it too. The answers are not of one instant, so a tenant that is moving on would look the same.
- **A force made a second home.** If an heir crashes during a retirement, its tenant goes to the next one, and the source is gone before the first can ask. The manual said to force that copy. A force now asks the fleet, as a restore
  does, but goes on without the silent nodes, since its source is one.
- A wrong guess: that a keeper which loses the ledger during a retirement would find no tenant to move, and report success. Its next read fails, and a test now says so.
- **A removal at the new home did not wait for gates that were lent from the old one,** as a revocation does. It asked the ledger's term, which knows nothing of those.
- **[6.39](bugs/6.39-old-home-delivers.md).** The old home went on delivering what a tenant had sent, and heard of no removal.

## In the audit

Giving the audit's ordinary tenants new homes would have excused nearly every break. So two more tenants, the nomads, move every few seconds through the storm, under the same load, and the others are held to the same promises as before.
An optimised run with 70 s of storm had 13 moves done, 9 called off, and no violation. An unoptimised one on starved cores failed, as it did there without nomads, and showed a fault of ours all the same:
a move that waited long had its neighbours' sends refused, on promises and behind other gates, as a ledger's drain does. It now gives up instead. It still waits for the gated sends of every tenant on the links over which it has lent.

The short audit then failed: two references broke at a hand-back 27 s after its fault, where 25 s are allowed. A nomad had been leaving that ledger, and was the suspect. Those records were not kept.
Another model ran the same optimised program on four cores of a loaded machine, with and without nomads:

| | Runs | Failed | From the emptied disk's return to its hand-back |
|---|---|---|---|
| Nomads, one audit at a time | 4 | 0 | not kept |
| Nomads, two at once | 6 | 1 | 13, 13, 13, 15, 19 and **36** s |
| No nomads, two at once | 8 | 3 | 14, 14, 15, 19, 24, **28**, **35** and **over 60** s | |

The runs in bold failed. In the one with nomads, none was in that ledger. So a move is not needed for it: on starved cores a hand-back can use its 45 s of grace, and the checker allows it only the 25 s of a broken link. That limit was left as it is.
Whether a move can add to a hand-back's time was not isolated.

The checker at first excused a nomad's gates for ever once it had been asked to move, and gave each of its revocations a new leader's time. Both now count from its last move.
Nomads' own objects are not held to "no needless failure" nor to the delivery of accepted sends, as guests' are not.

## Adding and retiring a node

Which ledgers a node keeps was fixed at its start. Keeping for the whole fleet by default would have needed no saving, but a node with a new disk must hear from every home that it may keep.
So a node adds and drops groups while it runs, and first has its program save the change. A second list in the data folder would be lost with the disk, which is just when it is needed.

A retirement moves the keeping first, since that is what fails in a fleet of three, and nothing has changed by then. It tells its own keepers last, so that it can be repeated.
A retired node's ledger stays in its keepers' stores, without its tenants' records.

A node that advertised more than eight addresses was ignored by its neighbours, so its tickets did not follow it. They now take the first eight, as a link does.
