# 3.31: a panic keeps changes to `Unsaved` fields

**Found by** a model testing saved state, posts and streams.

**How it showed.** A method added an order to an unsaved index, and panicked before it added the row. The repeat answered that the order had been billed.

**Cause.** `Saved::settle` skips the rollback if the saved state has not changed. The manual says that a panic resets such fields.

**Fix.** Nothing can tell whether such a field has changed, so a type that has one at any depth is always read again.

**Tried and undone.** Doing that after a `&self` method's panic too, since one can change such a field through a lock. Any reader's bad index then failed other callers' payments, which `a_readers_panic_fails_only_its_own_call` forbids. So such a change stays.

**Cost.** More panics reload their object, and so drop its subscribers and fail its long polls. A type with no `Unsaved` field is still left alone if nothing has changed.

**Test.** `a_panic_resets_unsaved_fields_though_it_changed_nothing_else`.
