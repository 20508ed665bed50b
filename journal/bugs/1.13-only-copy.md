# A node set its only copy aside because `keepers` was in its file

**Found by** a model testing the operator's tools.

**How it showed.** One flipped bit, on a node that was being given keepers or had been forced on alone, moved its whole store away. The advised force then left it with no tenants.

**Cause.** Repair went by the configuration.

**Fix.** It goes by `ledger.kept`, which exists only while the committed membership has keepers. So does the second sync of a node that is alone. A folder of an earlier release has no such file until its node has run once, so that start checks every table, and refuses damage.

**Test.** `grano-ledger/tests/disk/repair.rs`, `a_store_is_not_set_aside_for_keepers_that_have_yet_to_join`.
