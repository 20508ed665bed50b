"""A tenant's backup does not pass its trial if the program cannot migrate one of its objects."""

import os

from rig import CONTROL, PROBE, bug, grano, lone

os.environ["RELEASE"] = "1"
node, kind = lone(PROBE), "refund" if CONTROL else "customer"
ticket = node.make(kind, "first")
node.ok("tenant", "backup", "carol", "carol.backup")
node.ok("object", "delete", "carol", kind, "first")
node.stop()
os.environ["RELEASE"] = "2"
node.start().wait_ready().make(kind, "second")

trial = node.run("tenant", "restore", "carol.backup").said
if "remove it first" in trial and "migrate" not in trial:
    node.ok("tenant", "remove", "carol", "--force")
    node.ok("tenant", "restore", "carol.backup")
    node.ok("ticket", "reopen", "carol", "--all")
    if (done := grano("describe", ticket)).returncode:
        bug(f"the backup passed its trial, and its object cannot be opened: {done.said}")
