"""A restored copy is dropped if its tenant's last home has removed her, also once that home has retired."""

from rig import CONTROL, bug, lone_homes, soon

first, second, _ = lone_homes()
first.make("document", "plan")
first.ok("backup", "node.backup")
first.ok("tenant", "move", "carol", second.key)
second.ok("tenant", "remove", "carol", "--force")
if not CONTROL:
    second.ok("fleet", "retire", second.key)
    second.stop()
first.lose_disk()
first.ok("restore", "node.backup")
first.start()
assert soon(lambda: first.run("tenant", "list").returncode == 0)
if not soon(lambda: "carol is arriving" not in first.ok("status"), 20):
    bug("the removed tenant's copy stays arriving")
