"""`ticket tree` shows each ticket that a revocation would end, also on a node outside the fleet."""

from rig import CONTROL, PROBE, Node, bug, call, fleet, must

home, other, _ = fleet(program=PROBE)
if not CONTROL:
    other = Node.init("stranger", PROBE).start().wait_ready()
carol = home.make("account", "main")
must(call(carol, "set_payee", other.make("account", "payee", "dave")))
reshared = must(call(carol, "share_payee"))
must(call(reshared, "balance"))
tree = home.run("ticket", "tree", "carol", carol)
must(tree)
home.ok("ticket", "revoke", "carol", carol)
assert call(reshared, "balance").returncode == 77
if "payee" not in tree.said:
    bug(f"the revocation ended a ticket that this tree lacks: {tree.said}")
