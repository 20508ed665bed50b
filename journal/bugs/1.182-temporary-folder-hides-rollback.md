# 1.182: a rollback passes where a folder has never had a witness (open)

**Found by** a model staging what [1.47](1.47-lost-witness-hides-rollback.md) does not cover.

**How it shows.** A node with no keepers has its folder directly in the system's temporary folder. That is rolled back to a snapshot, and the machine is rebooted. A revoked ticket works again.
By reading, so it does for any folder whose snapshot is from before 0.6.0 and so lacks the file `witnessed`, if the witness is lost too.

**Cause.** Anybody could plant a witness in the temporary folder, so the node keeps none. An old snapshot looks just like a folder that is being upgraded.

**Why it is open.** Refusing the first would stop every test that gives a node a temporary folder, and refusing the second every upgrade. Both break assumption 13.1. A named witness ends the first.

| Option | Verdict |
|---|---|
| Keep the witness in a folder of the user's own inside the temporary one, as `/dev/shm/grano-UID` is | Nobody could plant it, and it would pass the expected failure. But each temporary folder would leave a file behind, and a program that empties a fixed one between runs would be refused. A snapshot of the whole temporary folder would hold the witness too, and the old snapshots would remain. Only read, not built. |

**Expected failure.** `temporary_folder_hides_rollback.rs`.
