# 2.60: a restore gives a moved tenant two homes

**Found by** a model testing the operator's tools.

**How it showed.** A node was rebuilt and restored, and its `fleet.toml` came late, or was as old as the backup. It served a tenant that had since moved. After `reopen --all`, tickets missed confirmed writes, and one that the new home had revoked worked.

**Cause.** `ask_fleet` asks only the nodes on the local list, even an empty one, and `call_the_roll` then records that it has asked. `tenant restore` and `tenant force` have the same mistake, in `traces::gather`.

**Fix.** [A census](../asking-the-fleet.md) waits for a missing fleet file, and asks every node that any other lists. Its tests showed that `/readyz` blamed such a wait on the ledger's members. It now names what the census lacks.

**Tests.** In the command's `census.rs`: `a_restored_node_waits_for_its_fleet_file`, `a_node_without_its_fleet_file_restores_no_tenant` and `a_node_that_only_the_others_list_is_asked_too`.
An older test's drill named a missing fleet file, against the manual, and relied on this bug. It now names none.
