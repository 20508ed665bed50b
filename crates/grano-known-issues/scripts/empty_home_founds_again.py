"""A rebuilt home founds no empty ledger while its real keepers run, also if its former ones never heard of them."""

import shutil

from rig import CONTROL, bug, call, fleet, must, soon

home, first, second, third, fourth = fleet(5)
plan = home.make("document", "plan")
must(call(plan, "append", "confirmed"))
for old, new in [(first, third), (second, fourth)]:
    old.kill()
    home.ok("keeper", "replace", old.key, new.id)
home.kill()
if not CONTROL:
    home.set(keepers=[first, second])
for node in (home, first, second):
    shutil.rmtree(node.folder / "data")
    (node.folder / "admin.witness").unlink()
    (node.folder / "admin.cap").unlink()
    node.start()
assert soon(lambda: home.run("tenant", "list").returncode == 0), home.readyz()
if not soon(lambda: "carol" in home.tenants(), 10, every=1):
    bug("the home serves an empty ledger")
