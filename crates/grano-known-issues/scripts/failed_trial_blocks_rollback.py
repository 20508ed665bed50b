"""The earlier program runs after a migration's trial has failed, also if another raised type had no object yet."""

import os

from rig import CONTROL, PROBE, bug, grano, lone, soon

os.environ["RELEASE"] = "1"
node = lone(PROBE)
bob = node.make("customer", "bob")
if CONTROL:
    node.make("refund", "earlier")
node.stop()

os.environ["RELEASE"] = "2"
node.start()
assert soon(lambda: "cannot be migrated" in grano("describe", bob).said)
print(node.run("object", "create", "carol", "refund", "first").said)
node.stop()

os.environ["RELEASE"] = "1"
node.start()
if soon(node.has_ended, 20):
    bug(f"the earlier program does not start: {node.log().splitlines()[-1]}")
node.wait_ready()
