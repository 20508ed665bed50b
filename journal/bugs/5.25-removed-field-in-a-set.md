# 5.25 Removing a field left a record that could not be changed

**Found by** a model testing the core.

**How it showed.** A new version retired a text field with `default, skip_serializing`. A set held two items with the same stops in opposite orders. Every save was refused, and the error advised what had been done already.

**Cause.** Those two items could not be paired with the loaded ones. In such an item, any text that makes no difference was taken for an unknown variant's name, and a retired field's makes none.

**Fix.** Under a key that is no longer written, a text counts only if it is read as a name, as it already did in an item that can be paired (`state/unread.rs`).

**Test.** `fidelity/rollbacks.rs`: `a_field_is_retired_from_the_items_of_a_set_that_cannot_be_told_apart`.
