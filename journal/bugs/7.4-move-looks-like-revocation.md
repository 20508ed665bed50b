# 7.4 A move of the ledger looked like a revocation

**Found by** models testing the library and the clients.

**How it showed.** A saved `pay` with a late answer got `Failed`, "the caller's access ended", at a drain. The debit was saved, and the ticket stood. With both keepers paused, `folder put` exited with 1 and stored the file.

**Cause.** A late result is withheld once its gates have failed, and its replacement was the same whatever had closed them.

**Fix.** If the gates broke, the caller gets `OutcomeUnknown`. That kind also says that nothing more is delivered, so it waits for the turns that are starting, as any other news of a break does.

**Test.** `a_late_answer_that_a_move_cuts_off_is_a_break`.

Two more cases were in the project's records.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A host that first asked about a gate after its revocation was told `NotDelivered`. | Another holder had named the gate to it, and the maker had forgotten that. | The maker keeps a revoked gate that was held, for a lease and a certificate's life, at the link's charge. The sharing model no longer excuses this. | `a_host_that_first_asks_after_a_revocation` |
| A reference that had broken later said `Revoked`. | A closed gate was looked at before a lost lease or a removed host. | A set of gates keeps the first reason that anyone has found, and a removal comes first. | `a_reference_that_has_broken_does_not_later_say_revoked` |
