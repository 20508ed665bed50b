"""A removed tenant's ticket is refused, also if its earlier home and the other seeds have lost their ledgers."""

from rig import CONTROL, bug, call, fleet, start_all

REFUSED = 77

first, last, seed = nodes = fleet(start=False)
for node in nodes:
    node.set(keepers=[], keeps_for=[])
start_all(nodes)
plan = first.make("document", "plan")
first.ok("tenant", "move", "carol", last.key)
assert call(plan, "read").returncode == 0
if not CONTROL:
    for node in (first, seed):
        node.lose_disk()
last.ok("tenant", "remove", "carol", "--force")
if not CONTROL:
    for node in (first, seed):
        node.run("restore", "--empty")
        node.start().wait_ready()
if (done := call(plan, "read")).returncode != REFUSED:
    bug(f"the removed tenant's ticket exits with {done.returncode}: {done.said}")
