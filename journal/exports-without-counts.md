# Every send is a new export

This was protocol 1's choice. It gave wrong answers, and [counted tables](counted-tables.md) replaced it.

## The problem

The starting design counted: one export for each object and session, a count of sends at the host, a count of receipts at the
importer, and releases that carry a delta. That needs a map from object to export at the host and from export to import at the holder, each
looked up on every send or receipt of a reference. Measured beforehand on six million entries, a hash map costs 46 to 57 bytes an entry, 420 ns for a dependent look-up,
and a 167 ms stall when it grows. The target for an export plus its import was 160 bytes. Counting is also where other systems have had their
bugs: a drop that crosses a re-export, a second wrapper for one import, a release that must be cancelled.

## Options

| | Tables | Drop crossing a re-export | Equality |
|---|---|---|---|
| Counted deltas (not built) | slab, and two hash maps | handled by counts | same import |
| A new export for each send | one slab at the host, nothing at the holder | cannot happen | a random 62-bit object number, with the node's key |

Only the second was built, so the figures for the first are the map costs above and not a measurement of grano.

## Why the second

It removes the race instead of handling it. An import is just `{session, export, object}` behind an `Arc`; dropping it pushes eight bytes on a list. A break
has no imports to sweep, since a flag on the link breaks them all. `gc-churn` then has at most one decrement for each drop by construction.

The cost: a peer that is sent the same object a thousand times, and keeps all thousand handles, holds a thousand exports. That is bounded by the handles held, and by the export quota.
The OCapN wire identifies objects by position, so it has to keep counted tables of its own.

## What followed from it

Identifiers belong to the link and are never reused, so an empty session has no state to agree on. The design's session epochs and closing
handshake went too. A row is made on first use and swept when unused. Breaking one session needs only Break and Broken: the link is ordered, so the acknowledgement is the epoch boundary.
Taking that rule out is caught by the simulator within a few hundred seeds.

Equality by number needed one more rule that I missed at first. A reference whose certificate is not yet redeemed is passed on as a promise that *claims* an identity,
so that it compares equal at once. Nothing stopped that promise from resolving to another object. A promise now breaks if it resolves to anything but the identity it claimed.

## Wrong guesses

I expected 64 bytes for an object, 32 for an export, 48 for an import and 16 for a handle: exactly 160. The first measurement was 113 + 88. See [the release's figures](release-figures.md) for where it ended.
