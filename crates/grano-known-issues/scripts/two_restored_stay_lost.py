"""Two members that are restored catch up from the third, also from backups that are older than an earlier restore."""

import shutil
import time

from rig import CONTROL, bug, call, must, ring, soon


def restore(nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        shutil.rmtree(node.folder / "data")
        (node.folder / "admin.witness").unlink(missing_ok=True)
        node.ok("restore", f"{node.name}.backup")
        node.start()


nodes = ring()
plan = nodes[0].make("document", "plan")
for node in nodes:
    node.ok("backup", f"{node.name}.backup")
if not CONTROL:
    restore(nodes)
    for node in nodes:
        node.wait_ready()
    nodes[0].ok("ticket", "reopen", "--all")
must(call(plan, "append", "a line"))
time.sleep(1)
restore(nodes[:2])
if not soon(lambda: all(node.is_ready() for node in nodes), 25):
    bug(f"no ledger is served: {[node.readyz() for node in nodes]}")
