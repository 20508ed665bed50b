"""A removed tenant's ticket is refused for good, also once its last home has retired."""

from rig import CONTROL, bug, call, fleet

REFUSED = 77

*_, leaving = fleet(4)
plan = leaving.make("document", "plan")
leaving.ok("tenant", "remove", "carol", "--force")
assert call(plan, "read").returncode == REFUSED
if not CONTROL:
    leaving.ok("fleet", "retire", leaving.key)
    leaving.stop()
if (done := call(plan, "read")).returncode != REFUSED:
    bug(f"the removed tenant's ticket exits with {done.returncode}: {done.said}")
