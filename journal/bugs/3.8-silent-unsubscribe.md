# A rollback dropped subscribers without telling them

A model writing programs as a user found it. Undoing a panic reads the state again, which empties `#[serde(skip)]` fields. Subscribers kept there heard nothing more, and their references still worked.

- **Keep the skipped fields.** serde cannot say which they are, and a cache would keep the change that was undone.
- **Break every reference at every rollback.** One bad input would disconnect everybody, in objects that lost nothing.
- **Break them if the object traces a working reference that its state does not save.** Chosen, as in 832e36d.

Breaking the host's own reference too made a program fail that only wrote to its document. So references from tickets have one more gate (`visitors.rs`), and the host's are spared unless a subscriber
may have come through one. `tests/cases/silent_unsubscribe.rs` shows it. A reference in a field that is hidden from both serde and `Trace` is not seen.
