"""A relay's guest can be reached or is not ready, also after the relay's tenant has moved."""

import time

from rig import CONTROL, Node, bug, call, fleet, must

relay, _, _, other = fleet(4)
guest = Node.init("guest")
(guest.folder / "relay.ticket").write_text(relay.mint("relay", "default", "ops"))
guest.set(relays=["relay.ticket"], advertise=None)
plan = guest.start().wait_ready().make("document", "plan")
must(call(plan, "read"))
if not CONTROL:
    relay.ok("tenant", "move", "ops", other.key)
time.sleep(20)
if call(plan, "read").returncode and guest.is_ready():
    bug("nobody can reach the guest, and it says that it is ready")
