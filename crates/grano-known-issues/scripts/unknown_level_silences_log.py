"""A node that is given an unknown `GRANO_LOG` says so, or logs as usual."""

import os

from rig import CONTROL, Node, bug, soon

node = Node.init("node")
os.environ["GRANO_LOG"] = "info" if CONTROL else "information"
node.start()
assert soon(lambda: node.has_ended() or node.is_ready())
if not soon(lambda: "INFO" in node.log() or "GRANO_LOG" in node.log(), 3):
    bug("the node logs nothing")
