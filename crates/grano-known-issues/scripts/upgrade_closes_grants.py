"""An upgrade leaves the grants open, also if the earlier release had restored the node and then given it keepers."""

import subprocess
from pathlib import Path

from rig import GRANO, bug, call, must, run, soon

must(run("tar", "-xzf", Path(__file__).with_name("rig") / "doubted_keepers.tar.gz"))
for node in ("node0", "node1", "node2"):
    subprocess.Popen([GRANO, "-c", node, "node"])
assert soon(lambda: run(GRANO, "-c", "node0", "ticket", "list", "carol").returncode == 0)
if "closed" in (done := call("plan.ticket", "read")).said:
    bug(f"the upgrade closed the grant: {done.said}")
must(done)
