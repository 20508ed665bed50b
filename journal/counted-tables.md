# Counted tables, and what they cost

## The problem

Protocol 1 made [every send a new export](exports-without-counts.md), which needed no look-up and no index. One object sent 1,001 times was 1,001 exports, and nothing joined two handles of it:
a write through one could be passed by a share of the other. Counting fixes both, but it brings back the two indexes, and an export plus its import had to stay within 192 bytes.

## Memory

`grano bench micro hold`, as bytes for one export and its import. These are single runs on a machine that was doing other work, so the stalls are rough.

| | Bytes | Slowest call while the tables grew |
|---|---|---|
| Protocol 1, with no index | 156 to 158 | 11 ms |
| Counted rows, with one index of slot numbers on each side | 213 | 52 ms |
| **With the four changes below** | 186 | 6 ms |

They went in together, so there is no figure for each.

- An object remembers the slot of its first export. Most objects have only one, and those rows are in no index.
- An export's target packs the object and its gates more tightly.
- An import row keeps a hash of its holder and object, not the object's identity, and is 24 bytes. A collision only makes two imports look like twins, which costs a wait and never an answer.
- The index is 64 tables that grow one at a time.

A dropped import waits a moment before it is released, and is revived if its export comes again. That keeps it at no more than one decrement for each drop.

## Cores

The first whole build was dearer than protocol 1. Alternating runs of `brindlewood` on a quiet machine gave medians of 7.52 cores against 5.70, and a share p99 of 1.81 ms against 1.44. Calls were quicker, with a p99 of 3.1 ms against 5.0.
The profile was flat: no function had more than a few percent, and most of the time in the tables was cache misses. A delivery now touches a session, its lane, its answer and the export, where the log needed only the export.

Tried, and kept: loading all of a batch's rows before using any, keeping a session's names in the session, loading the session while a call is encoded, and one size of allocation for small bodies.
Together with [the output rule](output-rule.md) they brought the gap from a third to about a fifth, in runs side by side on one machine. No one of them could be told from the noise there.
[Performance](../docs/performance.md) has today's figure.

I guessed that one owner would pay for the indexes by saving the locks. It did not: at this load the locks were seldom contended, and the misses are the same under either.

## What the longer code buys

Protocol 1's core and network were 12,400 lines, with their unit tests. The wire, protocol, vat and runtime are 17,500. OCapN lost its own tables and its own `Value`.

| New in protocol 2 | Where |
|---|---|
| Counts, revival and twins | `session/`, `index.rs`, `steps/references.rs` |
| Credit for each object and for replies, and large messages in pieces, so that neighbours do not wait | `steps/credit.rs`, `link/lanes.rs`, `link/uploads.rs` |
| Batches that may arrive out of order or twice, and barriers that name a batch | `link/arrivals.rs`, `link/log.rs`, `steps/handoff.rs` |
| Identities that only their host confirms, and rings of promises | `steps/promises.rs`, `steps/delivery.rs` |
| A shutdown that delivers what was accepted | `steps/leave.rs` |
| One budget for every row and byte | [memory-budget.md](memory-budget.md) |
| Deadlines, cancellation and trace context | [call-options.md](call-options.md) |

The rest is the price of a protocol with no locks or clock: it names a host trait and events where the old core called straight into its objects. That is what lets the simulator run all of it.
