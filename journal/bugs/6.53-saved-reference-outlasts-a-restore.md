# 6.53 A restore did not close a saved reference under another tenant's grant

**Found by** a model that tried the obvious fix of [6.50](6.50-restore-revives-a-neighbours-reshare.md).

**How it showed.** Carol handed Dave an object with no ticket, and a third tenant saved it through Dave's grant. Dave moved away, and Carol's node was restored from before she deleted the object. The saved reference wrote to it, with nothing reopened.
With only 6.50 fixed, a plain rollback of Carol did the same.

**Cause.** Nobody can name a saved reference's grant to reopen it, so one with parents followed them. But Carol's restore does not close Dave's grants.

**Fix.** It follows only its own host's grants. Otherwise it is closed until `--all`. Stored ones needed [a floor](../who-judges-a-grant.md), or the upgrade would have closed good ones for ever. So any that an earlier restore left open stays open.

**That rest is open, and now listed.** `released/restored.rs` shows it: in 0.4.0's thrice-restored folder, a saved reference under a neighbour's grant opens with nothing reopened. There it is a good one.
A bad one differs only in a deletion that the restore erased, so no migration can tell them apart.

| Option | Verdict |
|---|---|
| Close all of them at the upgrade | Only `reopen --all` can open a saved reference, and that would also revive tickets that the operator had left closed on purpose. Not built. |
| Close those whose object has no open ticket | Such an object need never have had one. Not built. |

Its parent's revocation still ends it, and `holders` lists it.

**Tests.** `a_restore_closes_a_saved_reference_whose_only_parent_is_another_tenants` in `durable/restores.rs`, and `released/restored.rs` for the floor.
