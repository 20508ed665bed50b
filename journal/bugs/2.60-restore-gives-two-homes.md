# 2.60: a restore gives a moved tenant two homes

**Found by** a model testing the operator's tools.

**How it showed.** A node was rebuilt and restored, and its `fleet.toml` came late, or was as old as the backup. It served a tenant that had since moved. After `reopen --all`, tickets missed confirmed writes, and one that the new home had revoked worked.

**Cause.** `ask_fleet` asks only the nodes on the local list, even an empty one, and `call_the_roll` then records that it has asked. `tenant restore` and `tenant force` have the same mistake, in `traces::gather`.

**It is open.** Its expected failure is `grano-known-issues/scripts/restore_gives_two_homes.py`.
