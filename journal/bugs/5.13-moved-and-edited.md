# 5.13 A struct that was moved and edited got another's fields

**Found by** a model testing the fix of 5.4.

**How it showed.** Older code ran `live = draft.take()` and raised the revision. The draft lost its readers, and got the live page's.

**Cause.** A removal was refused only beside an addition, and a change in a place that was already filled counted as an edit.

**Fix and cost.** The removed struct is now a rival of the edited one: see [5.4](5.4-misplaced-fields.md). The finder's sketch was
to refuse any removal beside an edit of the same type. That refuses a merge of two accounts, and misses a swap.

**Tests.** `fidelity/moves.rs`: `a_move_is_not_taken_for_an_edit` and `a_move_between_rows_is_not_taken_for_an_edit`; `fidelity/model.rs`.
