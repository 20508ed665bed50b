"""A relay forwards nothing for a revoked ticket, also if it is cut off and a keeper has revoked that."""

import time

from rig import CONTROL, Node, bug, call, drop_packets, fleet, must, soon

relay, *keepers = fleet()
ticket, guest = relay.mint("relay", "default", "ops"), Node.init("guest")
(guest.folder / "relay.ticket").write_text(ticket)
guest.set(relays=["relay.ticket"], advertise=None)
# Only the relay can reach the guest. Links move to UDP within 3 s.
drop_packets(f"udp dport {guest.port} udp sport != {relay.port}")
plan = guest.start().wait_ready().make("document", "plan")
time.sleep(3)
drop_packets("meta l4proto tcp")
must(call(plan, "read"))

if not CONTROL:
    for keeper in keepers:
        ports = f"{{ {relay.port}, {keeper.port} }}"
        drop_packets(f"udp sport {ports} udp dport {ports}")
servers = [relay] if CONTROL else keepers
assert soon(lambda: any(node.run("ticket", "revoke", "ops", ticket).returncode == 0 for node in servers))
time.sleep(0.5)
if call(plan, "read").returncode == 0:
    bug("the relay forwarded a call after the revocation")
