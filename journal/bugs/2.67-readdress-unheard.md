# 2.67: some nodes never hear of a new address

**Found by** a model testing the operator's tools.

**How it showed.** In a fleet of nine, one node went on dialling another's old address. `tenant move` to that node failed, and so did every `tenant restore`.

**Cause.** Greetings keep and pass on only the entries of nodes that share a ledger.

**Fix.** A seed passes on each address that differs from the fleet's list, and nodes believe a seed about the whole fleet. Passing on every entry would cost the square of the fleet's size at each start.

**Test.** `a_node_that_is_no_seed_hears_of_anothers_new_address`, in the command's `retiring.rs`.

**The rest is open.** A node that is down misses a retirement. A fix for that gave a tenant two homes ([2.90](2.90-retired-key-rejoins.md)), and was undone. Its expected failure is `grano-known-issues/scripts/retirement_unheard.py`.
