# 1.45: a library node's rolled-back folder revived revoked tickets

**Found by** a model reviewing the defaults.

**How it showed.** A node with no keepers minted a ticket, was snapshotted, revoked the ticket and was rolled back. The ticket worked again, three times of three.

**Cause.** Only a witness outside the folder shows a rollback that keeps files as they were. The command had one, and the library had none unless asked.

**Fix.** A folder `data` has `data.witness` beside it. [The decision](../safe-defaults.md) has the other places, and why this one may vanish.

**Tests.** In `operating`: `a_folder_that_was_rolled_back_to_a_snapshot_revives_no_ticket`, `a_folder_takes_a_new_default_witness_and_keeps_its_grants` and `no_witness_is_left_in_a_shared_place`.
