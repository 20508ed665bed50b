# 4.191: a move takes the role off a reference that has not been used yet

**Found by** a model that narrowed references and used them at each moment of a planned stop. 742 of its 2,000 forbidden edits ran. Expiries came off too.

**Cause.** A narrowed import is an offer until it is first used, and its maker then redeems it. If the session has ended, `take_import` gives a handle to the import itself, so that the broken reference keeps its identity. That was harmless until imports could follow a move: the handle now led to the new home, without the offer's gates. Roles and following were built side by side, and their tests used each narrowed reference before the move.

**Fix.** A hand-over that was to change a reference's gates never gives such a handle. That alone would break the reference, where the manual says that a role is kept. So an offer that only narrows waits for the move, and narrows the successor. An offer of a share's still breaks.

**Tests.** `a_role_follows_a_move`, `nothing_that_is_narrowed_or_used_during_a_move_is_widened` and `what_came_out_of_a_share_and_is_first_used_after_a_move_ends_with_that_share`.
