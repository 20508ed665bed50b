"""A node that was down during a retirement hears of it, also if it adds a node first."""

from rig import CONTROL, Node, bug, fleet, new_address, soon

nodes = fleet(6)
bystander, absent = nodes[2], nodes[5]


def add(at: Node, folder: str, keepers: list[Node]) -> Node:
    at.run("fleet", "add", folder, "-a", new_address(), *[f"--keeper={it.key}" for it in keepers])
    return Node(folder).start()


leaving = add(nodes[0], "leaving", nodes[:2]).wait_ready()
absent.stop()
said = leaving.run("fleet", "retire", leaving.key).said
assert "has retired" in said, said
leaving.kill()

# It takes the news only once every other node has answered.
bystander.stop()
absent.start()
assert soon(lambda: absent.run("tenant", "list").returncode == 0, 60)
if not CONTROL:
    add(absent, "new", nodes[3:5]).wait_ready()
bystander.start().wait_ready()
if not soon(lambda: leaving.key not in absent.text("fleet.toml"), 40):
    bug("the node that was down still lists the retired one")
