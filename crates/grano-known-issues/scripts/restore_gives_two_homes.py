"""A restored node does not serve a tenant that has since moved, also if its fleet file comes only after its start."""

import shutil

from rig import CONTROL, bug, fleet, shell, soon, start_all

nodes = fleet(start=False)
first, second, _ = nodes
for node in nodes:
    node.set(keepers=None, keeps_for=None)
start_all(nodes)
first.make("document", "plan")
first.ok("backup", "nightly")
first.ok("tenant", "move", "carol", second.key)

first.kill()
shell(f"cd {first.folder}; rm -r data admin.* {'' if CONTROL else 'fleet.toml'}")
first.ok("restore", "nightly")
first.start()
soon(first.tenants, 10, every=1)
shutil.copy2(second.folder / "fleet.toml", first.folder)
# A node reads that file every 5 s.
if not soon(lambda: "carol" not in first.tenants(), 12, every=1) and "carol" in second.tenants():
    bug("two nodes serve the tenant")
