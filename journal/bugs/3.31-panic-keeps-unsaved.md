# 3.31: a panic keeps changes to `Unsaved` fields

**Found by** a model testing saved state, posts and streams.

**How it showed.** A method added an order to an unsaved index, and panicked before it added the row. The repeat answered that the order had been billed.

**Cause.** `Saved::settle` skips the rollback if the saved state has not changed. The manual says that a panic resets such fields.

**Fix.** Nothing can tell whether such a field has changed, so a type that has one at any depth is always read again.

A `&self` method can change such a field through a lock, so the same follows its panic.

**What failed.** At first that was an ordinary rollback, and any reader's bad index failed other callers' payments. `a_readers_panic_fails_only_its_own_call` forbids that.
A reader changes nothing saved, so now the async methods beside it keep their answers, unless it has woken them.

**Cost.** More panics reload their object, and so drop its subscribers and fail its long polls. A type with no `Unsaved` field is still left alone if nothing has changed.

**Tests.** `a_panic_resets_unsaved_fields_though_it_changed_nothing_else`, `so_does_a_readers_panic`.
