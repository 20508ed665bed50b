# Saves that come back as they went in

## The problem

A save was acknowledged once its bytes were on disk, whether or not they would load, or load as the same value. Of the
first 28 tests written for this, 25 failed on version 0.1.0. The other three guard against refusing too much.

The options that were not chosen were all rejected on paper.

## Loading a copy

Only running `Deserialize` shows what it will do, so each changed record is loaded back. Comparing the copy's bytes with
the original's would refuse every `HashMap`, and miss an untagged `Large(1u64)` that loads as `Small(1u8)`. So the two are
compared by a hash of what serde sees, with types, and without the order of collections. The price is that `Drop` runs on
the copy. Leaking the copy, or stopping just before it is built, were the alternatives, and the second compares nothing.

## Locks and atomics

Stable Rust cannot ask whether a type has interior mutability: `RefUnwindSafe` holds for `Mutex` and the atomics.
Refusing by type name misses `#[serde(transparent)]` and hand-written impls. So changes are found by hashing, and saved.
Names are used only to skip rows that are plainly data, and to refuse a lock in an `Arc`, which can change between turns.

## Fields of another version

Refusing to save an object with unknown fields is simplest, but a removed field looks just like a newer one, and would
freeze the object for ever. So unknown fields are carried along, and a save is refused only where their place is in doubt.

Watching for `IgnoredAny` would miss tagged and flattened types, which serde buffers. Comparing the stored record with its
re-encoding sees those, but takes an alias for an unknown field. So each suspect is replaced with something that no type
can read: if the record still loads as the same value, the field is unknown.

Two guesses were wrong. An unknown table was first kept only if its id was in an unknown field, but a flattened map holds
the id as a known number, and the table was swept away. And a save was skipped when the state matched its re-encoding at
load, which lost a default that differs at each load.

## Large saves

Removing 500,000 rows takes about 30 MB of ledger keys. Writing the table afresh under a new id costs the whole table for
any large change, and a transaction across batches would complicate the ledger's snapshots. A redo log needs only that
batches commit in order. With its replay taken out, the test that loads backups taken during large saves failed in five
runs of six.

## Figures

One object with 100,000 rows of a struct of 7 fields, in a release build on a busy machine. Only the scan's change is well
beyond the noise.

| | Before | After |
|---|---|---|
| A pipelined read | 0.8 to 1.6 µs | 1.6 to 2.0 µs |
| A pipelined write of one field | 2.9 to 4.7 µs | 4.5 to 5.2 µs |
| Saving 20,000 rows | 40 to 49 ms | 41 to 45 ms |
| Summing a field over every row | 0.4 ms | 29 to 33 ms |
