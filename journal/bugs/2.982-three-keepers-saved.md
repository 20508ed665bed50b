# 2.982: a crash in a change of keepers saved three of them

**Found by** a model testing the ledger from outside.

**How it showed.** The home was killed during a retirement, which was repeated at once. Each later start exited with 78.

**Cause.** `relieve` saved every node of a joint membership. So could `keeper replace`, which had its own copy of that code.

**Fix.** As in [2.922](2.922-restored-node-spoils-its-keepers.md). A change that ends after its command has failed is saved by the home itself.

**Test.** `a_crash_in_a_change_of_keepers_leaves_two_saved`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** None.
