"""A node whose fleet file is read-only catches up with a change that it missed, or is not ready."""

from rig import CONTROL, Node, bug, fleet, new_address, shell, soon

nodes = fleet(6)
absent = nodes[4]
absent.stop()
if not CONTROL:
    shell(f"mount --bind -o ro {absent.folder}/fleet.toml {absent.folder}/fleet.toml")
nodes[0].ok("fleet", "add", "added", "-a", new_address(), "--keeper", nodes[0].id, "--keeper", nodes[1].id)
key = Node("added").key
absent.start()
soon(absent.is_ready)
if not soon(lambda: key in absent.ok("fleet", "list") or not absent.is_ready(), 20, every=1):
    bug("a ready node does not list the new one")
