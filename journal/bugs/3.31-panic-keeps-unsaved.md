# 3.31: a panic keeps changes to `Unsaved` fields

**Found by** a model testing saved state, posts and streams.

**How it showed.** A method added an order to an unsaved index, and panicked before it added the row. The repeat answered that the order had been billed.

**Cause.** `Saved::settle` skips the rollback if the saved state has not changed. The manual says that a panic resets such fields.

**It is open.** Its expected failure is `grano-known-issues/scripts/panic_keeps_unsaved.py`.
