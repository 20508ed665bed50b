"""A node whose fleet file is read-only takes a change all the same, or the command that made it fails."""

from rig import CONTROL, Node, bug, fleet, new_address, shell, soon, start_all

nodes = fleet(4, start=False)
if not CONTROL:
    for node in nodes[1:]:
        shell(f"mount --bind -o ro {node.folder}/fleet.toml {node.folder}/fleet.toml")
start_all(nodes)
added = nodes[0].run("fleet", "add", "added", "-a", new_address())
print(added.said)
if added.returncode == 0:
    key = Node("added").key
    if not soon(lambda: all(key in node.ok("fleet", "list") for node in nodes), 15, every=1):
        bug("the command succeeded, and a running node does not list the new one")
