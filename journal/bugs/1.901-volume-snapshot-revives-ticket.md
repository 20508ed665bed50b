# 1.901: by the advice for containers, a volume's snapshot revived a revoked ticket

**Found by** a model that read the manual and the journal for faults.

**How it showed.** A library node with no keepers had its folder's parent as its volume, as the changelog advised. After a rollback of that volume, a revoked ticket worked.

**Cause.** The default witness is beside the folder, and so was rolled back with it.

**Fix.** The advice is now a second volume. The library heeds `GRANO_VOLUME` as the command does: with no keepers and no named witness, a node whose folder is in that volume refuses to start. Without the variable it cannot tell a volume from any other disk, and that is assumption 13.1.

**Test.** `a_lone_node_in_a_volume_needs_a_witness_elsewhere`, in `access/namesakes.rs`.

**Cost.** Such a node needs `.witness(path)` before it starts again.
