# 6.35: Bob's ticket opened Alice's facet of a revocable reference

**Found by** a model testing the core.

**How it showed.** Alice called through a `revocable()` reference. The method made a facet of her reference and minted it outright. Bob's ticket for that key reached her facet, and failed after her revocation.

**Cause.** The fix of [6.9](6.9-facet-shared-by-all.md) looked only for the gates of the ledger's own grants.

**Fix.** It looks for every membrane that the call came through, which includes another node's share.

**Cost.** Under those too, a restorable object with a skipped field must be minted by key.

**Tests.** `a_facet_that_is_minted_under_a_revocable_reference_is_no_other_holders` and `a_facet_that_is_minted_under_another_nodes_share_is_no_other_holders`. Both fail without the fix. The finder's script is lost.
