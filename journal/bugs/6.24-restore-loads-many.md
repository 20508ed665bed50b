# 6.24: a restore that loaded over 1,023 saved objects never opened

**Found by** a model testing restored objects and deletion.

**How it showed.** The opener searched for 15 s, and was told that no node had served the ticket's host.

**Cause.** Each load put one more gate on the facet, and a reference can be behind 1,024. The failure passed for a move of the ledger.

**Fix.** The facet has [one gate](6.21-idle-facet-outlives-deletion.md), which any of them closes.

**Test.** `a_facet_may_stand_on_more_objects_than_a_reference_has_gates`, in `crates/grano/tests/durable/facets.rs`.
