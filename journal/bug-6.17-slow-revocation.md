# 6.17: `revoke` takes up to 47 s at a home that is away, and waits for a method that blocks

**Fixed for a method that blocks, and open at a home that is away.** The first was found by a model that checked a record of clients' requests, and the second by reading.

**Cause.** A home that does not serve its ledger waits up to 30 s to, and then outlasts the gates that the last leadership lent. It does not ask the keeper that is serving. A revocation also waited for the synchronous part of each method that had been cleared, because what that answers at once was not judged.

**Fix.** A revocation waits half a lease for such methods. By then each has begun, or will fail its last check, and its answer is judged like a late one. The wait is counted in ticks, so a pause of the process does not use it up.

**Test.** `a_revocation_does_not_wait_out_a_method_that_blocks`.

**What is left.** The home would have to send the revocation to the keeper, which is a new request between nodes. That has not been tried. Meanwhile the keeper's own handle for the peer can revoke.
