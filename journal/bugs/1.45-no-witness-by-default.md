# 1.45: a library node's rolled-back folder revived revoked tickets

**Found by** a model reviewing the defaults.

**How it showed.** A node with no keepers minted a ticket, was snapshotted, revoked the ticket and was rolled back. The ticket worked again, three times of three.

**Cause.** Only a witness outside the folder shows a rollback that keeps files as they were. The command had one, and the library had none unless asked.

**Fix.** A folder `data` has `data.witness` beside it. [The decision](../safe-defaults.md) has the other places, and why this one may vanish.

**Tests.** In `operating`: `a_folder_that_was_rolled_back_to_a_snapshot_revives_no_ticket`, `a_folder_takes_a_new_default_witness_and_keeps_its_grants` and `a_node_with_no_place_for_its_witness_must_be_given_one`.

**The first fix closed grants at an upgrade.** A missing witness still counted if the seal remembered one, and a seal of format 2 from a node's first run seems to. The folders of b168c65 and c7a24b3 showed it. So did a program that dropped its `.witness(path)` for the default.
The absence of a witness that may vanish now says nothing, whatever the seal remembers. The tests are those fixtures, and `a_folder_that_had_a_named_witness_takes_the_default_and_keeps_its_grants`.

**It also only warned** where the folder's parent is unwritable or sticky, which is usual for a service. A node with no keepers now refuses to start there until it is given a place.

**The rest** was [1.47](1.47-lost-witness-hides-rollback.md): a default witness that was lost with its container showed nothing.

**Seen failing.** With the fix taken out, the rollback's test opens the revoked ticket.
