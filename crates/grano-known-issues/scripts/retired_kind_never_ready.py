"""An object of a kind that a later program has dropped can be deleted, so that the node gets ready."""

from rig import CONTROL, GRANO, PROBE, bug, lone, soon

node = lone(program=PROBE)
node.make("pad", "plan")
node.stop()
node.program = PROBE if CONTROL else GRANO
node.start()
assert soon(lambda: node.run("object", "list", "carol").returncode == 0)
[row] = node.json("object", "list", "carol")
if (done := node.run("object", "delete", "carol", row["kind"], row["name"])).returncode:
    bug(f"the object cannot be deleted: {done.said}; /readyz says {node.readyz()}")
