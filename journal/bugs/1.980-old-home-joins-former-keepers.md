# 1.980: an old home and its former keepers served beside the real ones

**Found by** a model testing the ledger on bad disks.

**How it showed.** Both keepers of a node were replaced over time. One came back to the fleet with its old copy, and one empty. The node then booted from an older snapshot. Two nodes served its ledger, a confirmed line was gone, and a revoked ticket worked.

**Cause.** The snapshot and the old copy were a majority of the members that they knew. A keeper that had been told that it was no member kept that only in memory, and still vouched.

**Fix.** [A start hears the successors](../former-keepers.md) that a replaced member remembers, and the fleet.

**Cost.** After a power cut or a restore, a home whose keeper is empty or restored waits for all but one of its fleet's other nodes.

**Test.** `only_a_replaced_keeper_remembers`, in the ledger's simulation, loses a write without the rule `HearSuccessors`.
