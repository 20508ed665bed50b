"""A force serves a tenant's newer copy, once the older one has been removed to make way for it."""

from rig import bug, call, lone_homes, must, soon

first, second, _ = lone_homes()
plan = first.make("document", "plan")
first.ok("tenant", "backup", "carol", "carol.backup")
must(call(plan, "append", "newer"))
first.ok("backup", "node.backup")
first.lose_disk()
first.start().wait_ready()
second.ok("tenant", "restore", "carol.backup")
first.lose_disk()
first.ok("restore", "node.backup")
first.start()
assert soon(lambda: "carol is arriving" in first.run("status").said)
second.ok("tenant", "remove", "carol", "--force", "--for-restore")
if "dropped" in first.run("tenant", "force", "carol", "--accept-loss").said:
    bug("the force dropped the last copy")
