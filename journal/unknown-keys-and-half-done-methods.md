# Three gaps in saves

Trying other cases of known faults on a running node showed each of these. No option was timed.

## Unknown parts in sets and keys

Older code that only raised a counter merged a set's `{a: 1, b: 1}` and `{a: 1, b: 2}`, erased `b` from a map's key, and
rewrote a set of newer variants as its own `#[serde(other)]` one. Unknown parts were carried by place, and these have none.

- **Write unchanged subtrees as they were stored.** That would also keep retired fields for ever, and says nothing when the set changes.
- **Refuse to load.** Reads are harmless, and data that 0.1.0 could load must still load.
- **Refuse to change that record.** Chosen. A part is found by spoiling it in the stored bytes and loading them again, which
  tells an ignored field from an alias or a filter that runs at each load.

## A panic in an async `&self` method

Such a method saved before each message that it sent, so a transfer that debited, made a call and panicked left 70 of 100.
Keeping both that save and the undoing would need an undo log. It now saves only at its end, as an async `&mut self` method does.
[half-changes.md](half-changes.md) has what other methods do meanwhile.

## Unsaved fields and idling

They still reset when an object leaves memory. serde does not show them and the object macro does not see the struct, so
they can be neither kept aside nor compared. Keeping every object that may have one would keep every stock document in memory.
