"""A rebuilt home founds no empty ledger, also if its folder is older than its real keepers and those are paused."""

import shutil
import signal

from rig import CONTROL, Node, bug, call, fleet, must, new_address, soon, start_all

home, first, second = old = fleet(start=False)
for node in old:
    shutil.copytree(node.folder, f"{node.folder}.safe")
start_all(old)
must(call(home.make("document", "plan"), "append", "confirmed"))
for name in ("third", "fourth"):
    home.ok("fleet", "add", name, "-a", new_address())
start_all(real := [Node("third"), Node("fourth")])
for former, new in zip((first, second), real, strict=True):
    former.kill()
    home.ok("keeper", "replace", former.key, new.id)
home.kill()
for node in [] if CONTROL else real:
    node.process.send_signal(signal.SIGSTOP)
for node in old:
    shutil.rmtree(node.folder)
    shutil.copytree(f"{node.folder}.safe", node.folder)
    node.start()
assert soon(lambda: home.run("tenant", "list").returncode == 0), home.readyz()
if not soon(lambda: "carol" in home.tenants(), 10, every=1):
    bug("the home serves an empty ledger")
