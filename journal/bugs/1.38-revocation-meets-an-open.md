# 1.38 `keep_open` could give up on a ticket whose revocation was never saved

**Found by** a model reading the code, after a lead that a holder can see `Revoked` though the revocation's write then fails.

**That itself is meant.** A revocation ends the live references before it writes, so that an outage cannot keep them working. They stay dead, `revoke` reports the failure, and only `Refused` speaks of the ticket.

**Cause.** An open gives `Revoked` if its new reference ends before the opener has looked at it, and `keep_open` took that as final. It was not reproduced with real nodes, where the gap is one wake of a task.

**Fix.** It opens once more, and gives up only if that fails for good too.

**Test.** `a_ticket_is_kept_open_past_a_revocation_that_met_its_open_and_failed`, in `grano/src/tickets/open.rs`.
