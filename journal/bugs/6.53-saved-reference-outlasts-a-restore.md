# 6.53 A restore did not close a saved reference under another tenant's grant

**Found by** a model that tried the obvious fix of [6.50](6.50-restore-revives-a-neighbours-reshare.md).

**How it showed.** Carol handed Dave an object with no ticket, and a third tenant saved it through Dave's grant. Dave moved away, and Carol's node was restored from before she deleted the object. The saved reference wrote to it, with nothing reopened.
With only 6.50 fixed, a plain rollback of Carol did the same.

**Cause.** Nobody can name a saved reference's grant to reopen it, so one with parents followed them. But Carol's restore does not close Dave's grants.

**Fix.** It follows only its own host's grants. Otherwise it is closed until `--all`. Stored ones needed [a floor](../who-judges-a-grant.md), or the upgrade would have closed good ones for ever. So any that an earlier restore left open stays open.

**That rest is an assumption.** We reproduced it with 0.4.0 itself: a backup, the deletion, a restore, and then the two drawers' tickets reopened by name. After an upgrade, the saved reference reads the deleted paper.

No upgrade can close just the bad ones. Take that history, and another in which nothing was deleted and the operator ran `reopen --all`:

1. Both restore the same backup, so the deletion leaves no trace.
2. In 0.4.0, `--all` and reopening by name both stamp the named grants again. Neither touches such a saved reference, and nothing records which was used.
3. So both leave the same records. In the second the reference is good and in use, and must go on working. In the first it must be closed.

Only the operator knows which it was. If nobody does, a backup and a restore under a later release close it, as they do any other.

| Option | Verdict |
|---|---|
| Close all of them at the upgrade | Only `reopen --all` can open a saved reference, and that would also revive tickets that the operator had left closed on purpose. Not built. |
| Close those whose object has no open ticket | Such an object need never have had one. Not built. |

A second model read this for 0.7.0, and agrees. It tried one more option: close them only where some ticket is still closed, which shows that `--all` was not run. That misses this very case, in which every ticket was reopened by name, and closes good references that 0.6.0 served.

Its parent's revocation still ends it, and `holders` lists it.

**Tests.** `a_restore_closes_a_saved_reference_whose_only_parent_is_another_tenants` in `durable/restores.rs`, and `released/restored.rs` for the floor.
The expected failure `old_restore_revives_saved_reference.rs` has the folder that 0.4.0 wrote, and its control takes that safe step.
