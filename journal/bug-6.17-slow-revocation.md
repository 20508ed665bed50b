# 6.17: `revoke` takes up to 47 s at a home that is away, and waits for a method that blocks

**Open, and not yet tried.** The first was found by a model that checked a record of clients' requests, and the second by reading.

**Cause.** A home that does not serve its ledger waits up to 30 s to, and then outlasts the gates that the last leadership lent. It does not ask the keeper that is serving. A revocation also waits for the synchronous part of each method that has been cleared, because what that answers at once is not judged.
