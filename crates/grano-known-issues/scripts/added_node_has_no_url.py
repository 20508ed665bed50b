"""Where every node advertises a proxy's URL, `fleet add` gives the new node one too, or refuses."""

import tomllib

from rig import CONTROL, Node, bug, fleet, new_address, start_all

nodes = fleet(start=False)
for node in nodes:
    node.set(advertise=[f"127.0.0.1:{node.port}", f"wss://localhost/{node.folder.name}"])
start_all(nodes)
added = nodes[0].run("fleet", "add", "added", "-a", new_address())
if added.returncode:
    assert "wss" in added.said, added.said
elif not CONTROL and "wss://" not in str(tomllib.loads(Node("added").text("grano.toml")).get("advertise")):
    bug("pages cannot reach the tenants that move to the new node, which has no URL")
