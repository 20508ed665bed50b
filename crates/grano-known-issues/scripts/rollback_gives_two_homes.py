"""A restored node does not serve a tenant that lives elsewhere, also if it had once rolled that tenant back."""

from rig import CONTROL, bug, fleet, soon, start_all

nodes = fleet(start=False)
_, first, second = nodes
for node in nodes:
    node.set(keepers=None, keeps_for=None)
start_all(nodes)
first.make("document", "plan")
first.ok("tenant", "backup", "carol", "carol.backup")
if not CONTROL:
    first.ok("tenant", "remove", "carol", "--force", "--for-restore")
    first.ok("tenant", "restore", "carol.backup")
first.ok("backup", "nightly")

first.lose_disk()
first.start()
assert soon(lambda: second.run("tenant", "restore", "carol.backup").returncode == 0, every=1)
first.lose_disk()
first.ok("restore", "nightly")
first.start()
if soon(lambda: "carol" in first.tenants() and "carol" in second.tenants(), 20, every=1):
    bug("two nodes serve the tenant")
