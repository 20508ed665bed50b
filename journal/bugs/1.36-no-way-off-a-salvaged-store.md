# 1.36 A salvaged node could not be backed up, and keepers stopped it for good

**Found by** a model testing the operator's tools.

**How it showed.** A node with no keepers was salvaged, and the damaged share was deleted. Every backup failed. Given keepers, it never wrote again, and `/readyz` passed.

**Cause.** A backup scanned all records as one range, deleted ones included, and a scan ends at a damaged block. So does a keeper's copy, and the keepers had been added before that was known.

**Fix.** A backup reads each deleted table as a range of its own, and goes on if that one fails. Every other record must still be read. Keepers are added only once one has its copy ([8.15](8.15-joining-keepers-stop-writes.md)), and the log says why it failed.
So the way off is to delete the object, take a backup and restore it.

**Open.** That does not help if the damaged block holds anything else: a grant, an object's own record, or the edge of a neighbour's table. Its keys are in the block, so nothing can tell what was lost.
Skipping it would make an object load with rows missing, or bring back an older table's value, where today the read fails. The expected failure is `salvage_without_backup.py`.

**Tests.** In `grano-ledger/tests/disk/repair.rs`: `a_salvaged_node_can_be_backed_up_once_what_is_damaged_is_trash` and `a_salvaged_node_goes_on_writing_beside_keepers_that_cannot_copy_it`.
