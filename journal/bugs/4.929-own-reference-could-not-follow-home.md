# 4.929: a tenant's reference to its own object could not follow it home

**Found by** a model testing references that follow.

**How it showed.** While a keeper served, a task of the home's copy of the tenant held one of its objects. At the hand-back that reference broke, and its waiting messages were lost.

**Cause.** A pass names its holder, and a peer's call to itself has no calling peer.

**Fix.** Such a call shows its passes as the tenant itself.

**Test.** `a_tenants_reference_to_its_own_object_follows_it_home` in `crates/grano/tests/durable/following/spared.rs`, which fails without the fix.

**Cost.** None.
