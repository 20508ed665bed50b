# 7.4 A move of the ledger looked like a revocation

**Found by** models testing the library and the clients.

**How it showed.** A saved `pay` with a late answer got `Failed`, "the caller's access ended", at a drain. The debit was saved, and the ticket stood. With both keepers paused, `folder put` exited with 1 and stored the file.

**Cause.** A late result is withheld once its gates have failed, and its replacement was the same whatever had closed them.

**Fix.** If the gates broke, the caller gets `OutcomeUnknown`. That kind also says that nothing more is delivered, so it waits for the turns that are starting, as any other news of a break does.

**Test.** `a_late_answer_that_a_move_cuts_off_is_a_break`.

**Left as they are.** Two records were listed with this bug. Each kind is true of the call that gets it.

- A host that first asks about a gate after its revocation is told `NotDelivered`. The maker has forgotten the gate, and remembering every revoked gate would grow without bound.
- A reference that has broken may say `Revoked` once its grant has really been revoked. It stays broken either way.
