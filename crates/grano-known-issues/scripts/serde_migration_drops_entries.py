"""A migration that would merge a map's keys is refused, also if serde reads that map."""

import os

from rig import CONTROL, PROBE, bug, call, lone, must, soon

os.environ["RELEASE"] = "1"
node = lone(PROBE)
till = node.make("till", "main")
before = must(call(till, "total"))
node.stop()

os.environ["RELEASE"] = "1" if CONTROL else "2"
assert soon(node.start().tenants)
if (after := call(till, "total")).returncode == 0 and after.said != before:
    bug(f"takings of {before} became {after.said}")
