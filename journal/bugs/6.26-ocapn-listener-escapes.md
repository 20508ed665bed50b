# 6.26: an OCapN client's listener escaped a share

**Found by** a model testing the clients and connectors.

**How it showed.** Alice opened Carol's share over OCapN, and passed a listener to a folder in it that Dave hosts, also over OCapN. The document that Dave gave the listener had no gate, and was written to after `revoke` had returned.

**Cause.** The bridge introduced Dave straight to Alice's listener. It looked at the reference's gates, and not at the guard that Carol's node checks when it sends.

**Fix.** A guarded foreign object is relayed, never handed off. It came with the new rules for shares.

**Tests.** `what_one_foreign_peer_brought_is_passed_to_another_only_behind_the_gate` in `crates/grano-ocapn/tests/membranes.rs`. The finder's second scene, with a box of Alice's own, now fails before anything leaks, because the document comes back only borrowed.
