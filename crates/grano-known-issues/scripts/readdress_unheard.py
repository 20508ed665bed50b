"""Every node hears of a `readdress`, also one that is no seed and shares no ledger with the node that has moved."""

from rig import CONTROL, bug, fleet, new_address, soon

nodes = fleet(9)
here, far = nodes[5], nodes[8]
here.ok("tenant", "add", "carol")
if not CONTROL:
    far.ok("readdress", new_address())
for node in nodes:
    node.wait_ready()
if not soon(lambda: here.begin("tenant", "move", "carol", far.key).wait() == 0, 50, every=2):
    bug("no tenant can be moved to the node at its new address")
