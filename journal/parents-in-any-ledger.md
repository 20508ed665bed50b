# A grant's parent may be in any ledger

**The problem.** Dave's document is in Carol's folder, which she shares with Alice. When Alice asked the document for a ticket for Bob, the mint worked only if Dave and Carol
had one home. A program that was written as a new user would write it met this on its first three-node run. The only way round was an outright ticket, which Carol could not revoke.
The same program minted 37,000 tickets in 5 s through one viewer's grant.

## Who remembers the link

| Option | Verdict |
|---|---|
| The parent's ledger lists its remote children, and a revocation deletes them | A mint writes to two ledgers, and a revocation waits for every child's host, for ever if one is gone. |
| The child's host mints a hidden ticket at the parent's, and opens that | No new calls, but a second write for each mint, and a record that leaks when the child ends. |
| The child records the parent's address, and each open asks for its gates | Chosen. The parent writes nothing, and a revocation is still one write and at most one lease. |

Gates come back by the existing crossing: the child's host passes an object of its own, and the parent's returns it through the grant. So no frame changed, and leases,
marks and takeovers apply as they did. A cold open costs three more round trips for each remote parent (`parent`, `lend`, Hold), and none while that parent's gate is in use.
A mint costs one more for each held gate.

The address has a seal, because a grant's id is public and a silent holder delays a revocation by a lease.

## What the first sketch got wrong

- **A closing does not pass through a holder in time.** A crossing named only the innermost gates, since a maker closes a gate with its ancestors. But now an ancestor may itself be held.
  Cut Dave from Carol, and 7 s later cut Erin from Dave: Carol's `revoke` returns after one term, while Erin's hold of Dave's gate runs for most of another. A crossing now also names every held ancestor.
  `a_revocation_holds_at_a_third_node` fails without that. The price is that the gates which one crossing can name bound a chain's ancestors in other ledgers.
  That limit was 16, which also stopped another tenant's document at 17 levels of folders that hold tickets. It is now 64, the most that a host would hold anyway. A full redemption, 21 KB, is still inline.
- **One gate for each grant is no longer true.** When the parent's ledger moves, the child's gate fails though nothing was revoked, and holders keep it in memory. The ticket then never opened again.
  Such a gate is replaced at the next open, unless it was closed itself, and a revocation waits for the replaced ones too, since other nodes may still hold them.
- **A parent cannot be cached by its id.** The address is another node's word. A liar could name a real grant's id at her own node, and answer "refused" to have honest children swept, or lend a harmless gate in its place. Caches go by the whole address.
- **"Not delivered" made the opener search again,** as if the child's host were not being served. A fixed text now marks it as a verdict.
- Asking all of a grant's parents at once looked faster. In a chain each asks all those before it, which doubles at each level while nothing is held yet. They are asked in turn.

The first two were confirmed by taking the fix out. The others were found by reasoning, before the first run.

## Listings

A listing could not see a remote revocation, and would have shown Bob for an hour more. It now asks the remote ancestors of each page, 64 at a time, for 2 s. Silence counts as standing, for listings and sweeps alike.

## The quota

Each descendant has an index entry under its root, at its own host, so one tenant bounds its own storage and needs nobody's word. The count in memory only rises, and is taken again from the index when it reaches the limit.
Taking deletions off was rejected: two revocations of one grant can both find its record, so a holder could drive the count down. A full root is counted at most once in 10 µs for each descendant.
Walking the index of children instead would miss those whose parent's record has gone. The default, 100,000, is about 30 MB, and leaves room for a saved reference to each document of a large drive.

## Forwards

A role that forwards `share` to another node's document could not re-share: its forward was marked as working for an unknown share, though it carries the caller's gates. It now has only the mark that her own message had.
A forward also takes a first-contact ticket's gate to other nodes. That is no membrane, so the lender would have lent nothing, and it lends a stand-in.
