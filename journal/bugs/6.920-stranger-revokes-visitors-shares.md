# 6.920: a stranger revokes her visitor's shares, and fills her quota

**Found by** a model testing roles and logins.

**How it showed.** Alice made one call on Mallory's object, which kept `grano::this()`. Mallory passed a public template of Alice's tenant out through that, and called its `unshare`. It revoked Bob's invitation and Alice's login. Her mints counted against Alice's `descendants`.

**Cause.** The host put a stand-in for Alice's gate on the template, but `local_parents` mapped it back to the original. So `revoke_under`, the quota's root and `path` took it for the caller's own.

**Fix.** Each parent of a saved access says whether it is proven, and only those entitle. See [claimed gates](../claimed-gates.md).

**Test.** In `access/strangers.rs`: `she_revokes_none_of_her_visitors_shares_which_the_visitor_still_can`, `her_tickets_use_up_her_own_quota_and_not_her_visitors`, `her_visitors_grant_is_only_a_claim_on_her_path`, `a_viewers_gate_does_not_make_a_narrowed_reference_her_own` and `a_forward_takes_a_claimed_gate_along_as_claimed`.

**Cost.** A caller whose every grant has come by way of a third node, which added no share of its own, can revoke nothing. Nor can one whose role comes only from such a grant. `path` marks a claimed grant `is_claimed`, and a program that trusts its entries must look at that.
