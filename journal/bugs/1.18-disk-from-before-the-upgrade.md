# 1.18 A disk from before the upgrade passed for the latest on a new machine

**Found by** a model testing the operator's tools. It is the rest of [1.14](1.14-missing-witness.md).

**How it showed.** The disk that was put aside for the upgrade was used on a new machine, with no witness. A ticket that had been revoked since worked.

**Cause.** A seal of format 2 does not say whether it had a witness, and that was read as no.

**Fix.** It does tell: its token changes at each start and stop only if there is a witness. Counting every old seal as witnessed would have closed the grants of a program that adds a witness as it upgrades.
A folder of format 1 has no seal, so it still cannot be told from the one that is being upgraded.

The first seal that c7a24b3 made in a folder has no earlier token, with or without a witness, and counts as witnessed. So a program with no witness that was killed in its first run of c7a24b3 has its grants closed if it adds one later.
The bytes are those of a disk that has lost its witness, so the other reading would revive tickets. One clean stop under c7a24b3 avoids it, and `reopen_grants` mends it.

**Test.** `grano-ledger/src/seal.rs`, `a_seal_of_format_2_misses_its_witness_only_if_it_had_one`.
