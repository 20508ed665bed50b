# 6.2: a ticket that had said `Refused` worked again after a restart

**Found by** a model reading the revocation code, with a short program.

**How it showed.** Another node's document had gone out through the ticket, and that node was silent. The ticket said `Refused`. Its host restarted 3 s later, and it opened again.

**Cause.** `revoke` closed the gate, waited up to a lease for the nodes that held it, and only then wrote.

**Fix.** The write is queued as the gate closes, and the wait comes last. An open that finds a closed gate waits for that write before it refuses. Three things had rested on the old order:

- A repeat finds no record. It waits on the gate and its ancestors, and closes nothing, since an id is public.
- `delete` finds no record of a grant that is being revoked. It waits for the revocations under way on its object.
- After a restart, both wait out the last leadership's held gates.

Closing only after the commit would also keep `Revoked` from a holder until it is final. But with its keepers away and takeovers off, a home would then go on serving the grant.

**Cost.** While the write cannot commit, such an open waits, or gives `NotDelivered`.

**Tests.** `crates/grano/tests/cases/revived_ticket.rs`. That the new order loses nothing is shown by `a_deletion_waits_for_a_revocation_of_its_grant_that_is_under_way` in `tests/durable/loans.rs`.
