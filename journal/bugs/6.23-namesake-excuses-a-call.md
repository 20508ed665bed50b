# 6.23: a method that deleted a namesake answered after its caller's revocation

**Found by** a model testing restored objects and deletion.

**How it showed.** `Page "home"` deleted `Doc "home"` and then waited. Its revoked caller got data that was written after `revoke` had returned.

**Cause.** `delete` guessed from the key alone that the call was closing its own gate, and that excused it from every gate.

**Fix.** A call is excused only from the gates that [its own deletion closed](6.7-late-data-crosses.md), so the guess is gone.

**Test.** `deleting_a_namesake_excuses_a_call_from_no_revocation` and `a_facet_that_deletes_its_namesake_answers_only_a_caller_who_was_not_revoked`, in `crates/grano/tests/durable/facets.rs`.
