"""A node does not say that it is ready while a restore has left every grant closed."""

import shutil

from rig import CONTROL, bug, call, lone, soon

node = lone()
plan = node.make("document", "plan")
node.ok("backup", "nightly")
node.stop()
shutil.rmtree(node.folder / "data")
node.ok("restore", "nightly")
node.start()
assert soon(lambda: node.run("ticket", "list", "carol").returncode == 0)
if CONTROL:
    node.ok("ticket", "reopen", "--all")
if soon(node.is_ready, 10) and (done := call(plan, "read")).returncode:
    bug(f"/readyz says ready, and the only ticket says: {done.said}")
