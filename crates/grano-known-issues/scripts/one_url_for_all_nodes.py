"""A fleet whose nodes all advertise one URL warns of it. A page whose socket lands on another node than it wants hears nothing."""

from rig import bug, fleet, soon, start_all

URL = "wss://localhost/grano"

nodes = fleet(start=False)
for node in nodes:
    node.set(advertise=[f"127.0.0.1:{node.port}", URL])
start_all(nodes)
nodes[0].make("document", "plan")


def has_warned() -> bool:
    return any("WARN" in line and URL in line for node in nodes for line in node.log().splitlines())


if not soon(has_warned, 5):
    bug("no node warns that all have one URL")
