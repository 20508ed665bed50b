# 2.67: some nodes never hear of a new address

**Found by** a model testing the operator's tools.

**How it showed.** In a fleet of nine, one node went on dialling another's old address. `tenant move` to that node failed, and so did every `tenant restore`.

**Cause.** Greetings keep and pass on only the entries of nodes that share a ledger.

**Fix.** A seed passes on each address that differs from the fleet's list, and nodes believe a seed about the whole fleet. Passing on every entry would cost the square of the fleet's size at each start.

Each node also records the retirements that it hears of. A census excuses a node that any answer calls retired, and a node that starts asks the seeds what it has missed.

**Limit.** A node that was cut off, and not down, lists the retired one until its next start. That blocks no restore.

**Tests.** `a_node_that_is_no_seed_hears_of_anothers_new_address` and `a_node_that_was_down_hears_of_a_retirement`, in the command's `retiring.rs`.
