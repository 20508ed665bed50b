# 2.921: two retirements at once left a retired node as a keeper

**Found by** a model testing the operator's tools.

**How it showed.** A node agreed to be an heir, retired, and then joined the ledger. Nothing mended that.

**Cause.** A home said that it could do without a node which it was about to invite.

**Fix.** The home asks for consent after it has invited the node, and a retirement waits for an invited one. A leading home also replaces any keeper that it knows to have retired. See [Who says who keeps a ledger](../who-says-who-keeps.md).

**Test.** `no_node_becomes_a_keeper_while_it_retires`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** A node of a fleet takes a keeper's place only while it serves its own ledger.
