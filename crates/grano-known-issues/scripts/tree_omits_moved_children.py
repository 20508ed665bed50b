"""`ticket tree` shows each ticket that a revocation would end."""

from rig import CONTROL, PROBE, bug, call, fleet, must

home, other, _ = fleet(program=PROBE)
carol = home.make("account", "main")
must(call(carol, "set_payee", home.make("account", "main", "dave")))
reshared = must(call(carol, "share_payee"))
if not CONTROL:
    home.ok("tenant", "move", "dave", other.key)
must(call(reshared, "balance"))
tree = home.run("ticket", "tree", "carol", carol)
must(tree)
home.ok("ticket", "revoke", "carol", carol)
assert call(reshared, "balance").returncode == 77
if "dave" not in tree.said:
    bug(f"the revocation ended a ticket that this tree lacks: {tree.said}")
