"""A tenant's backup that passes its trial is not refused once the tenant has been removed for the rollback."""

import os

from rig import CONTROL, PROBE, bug, lone, soon

os.environ["RELEASE"] = "1"
node = lone(PROBE)
node.make("refund", "first")
node.ok("tenant", "backup", "carol", "carol.backup")
for release in ["2"] if CONTROL else ["2", "3"]:
    node.stop()
    os.environ["RELEASE"] = release
    node.start().wait_ready()
    assert soon(lambda: "migrated every object" in node.log())

trial = node.run("tenant", "restore", "carol.backup").said
if "remove it first" in trial and "version" not in trial:
    node.ok("tenant", "remove", "carol", "--force")
    if (done := node.run("tenant", "restore", "carol.backup")).returncode:
        bug(f"the backup passed its trial, and was then refused: {done.said}")
