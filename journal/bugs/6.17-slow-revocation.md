# 6.17: `revoke` takes up to 47 s at a home that is away, and waits for a method that blocks

**Found by** a model that checked a record of clients' requests, and by reading.

**Cause.** A home that does not serve its ledger waits up to 30 s to, and then outlasts the gates that the last leadership lent. It does not ask the keeper that is serving. A revocation also waited for the synchronous part of each method that had been cleared, because what that answers at once was not judged.

**Fix.** A revocation waits half a lease for such methods. By then each has begun, or will fail its last check, and its answer is judged like a late one. The wait is counted in ticks, so a pause of the process does not use it up.

A home that does not serve sends the revocation to the keeper that does, and takes whichever comes first: that answer, or its own next leadership. The keeper takes it from the home's key alone.
If an answer is lost and the grant is then gone, `revoke` says `OutcomeUnknown`, since it cannot tell whether there was one. The wait for the last leadership's lent gates stays: the promise rests on it.

**Tests.** `a_revocation_does_not_wait_out_a_method_that_blocks` and `a_home_that_is_away_revokes_through_its_keeper`.

**Cost.** One more request in protocol 5.
