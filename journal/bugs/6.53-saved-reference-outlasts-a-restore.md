# 6.53 A restore did not close a saved reference under another tenant's grant

**Found by** a model that tried the obvious fix of [6.50](6.50-restore-revives-a-neighbours-reshare.md).

**How it showed.** Carol handed Dave an object with no ticket, and a third tenant saved it through Dave's grant. Dave moved away, and Carol's node was restored from before she deleted the object. The saved reference wrote to it, with nothing reopened.
With only 6.50 fixed, a plain rollback of Carol did the same.

**Cause.** Nobody can name a saved reference's grant to reopen it, so one with parents followed them. But Carol's restore does not close Dave's grants.

**Fix.** It follows only its own host's grants. Otherwise it is closed until `--all`. Stored ones needed [a floor](../who-judges-a-grant.md), or the upgrade would have closed good ones for ever. So any that an earlier restore left open stays open.

**Tests.** `a_restore_closes_a_saved_reference_whose_only_parent_is_another_tenants` in `durable/restores.rs`, and `released/restored.rs` for the floor.
