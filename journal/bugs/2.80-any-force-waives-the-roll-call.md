# 2.80: any force of a ledger waives its roll call

**Found by** a model testing the operator's tools.

**How it showed.** A retired node came back, and its ledger was forced. It served its old tenant again.

**Cause.** A force excused the whole fleet for two minutes. A node's answer that it does not list the caller counted as silence.

**Fix.** A ledger's force excuses only its members in [the census](../asking-the-fleet.md). A second one excuses the nodes that the status names. Neither passes a node that has refused.

**Tests.** `no_force_passes_a_node_that_has_taken_this_one_out_of_its_fleet` and `forcing_a_ledger_on_without_its_keepers_gives_up_on_no_other_node`, in the command's `census.rs`.
