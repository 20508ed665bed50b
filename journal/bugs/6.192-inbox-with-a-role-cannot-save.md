# 6.192: a first-contact ticket with a role cannot bring a reference that is saved

**Found by** a model that followed the manual. `Ref::save` of the argument failed, and blamed a holder's narrowing.

**Cause.** Such a ticket spreads its role and not itself, so the argument's guard is a bare role. A saved reference's row had no place for a guard's limits, and refused them.

**Fix.** The row ends with them. So an argument that came through a holder's narrowing can now be saved too, with its role and its expiry.

**Tests.** `a_saved_listener_is_told_only_of_narrowed_references_after_a_restart` and `what_came_in_through_a_narrowed_reference_is_not_saved_without_its_guard`.
