"""Once a migrating release has run, the next can drop `since`, also if the type's last object had gone before."""

import os
import time

from rig import CONTROL, PROBE, bug, lone, soon

os.environ["RELEASE"] = "1"
node = lone(PROBE)
node.make("refund", "first")
if not CONTROL:
    node.ok("object", "delete", "carol", "refund", "first")
node.stop()

os.environ["RELEASE"] = "2"
node.start().wait_ready()
time.sleep(10)
node.stop()

os.environ["RELEASE"] = "3"
node.start()
if soon(node.has_ended, 10):
    bug(f"the next release does not start: {node.log().splitlines()[-1]}")
