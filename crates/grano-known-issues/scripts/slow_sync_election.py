"""Members whose syncs take a second still elect a leader after the home restarts."""

from rig import CONTROL, bug, call, must, ring, soon

home, *_ = nodes = ring(slow_disk=True)
plan = home.make("document", "plan")
for node in [] if CONTROL else nodes:
    node.delay_syncs(1)
must(call(plan, "append", "before"))
home.kill()
home.start()
if not soon(lambda: call(plan, "append", "after").returncode == 0, 75):
    bug("nobody has served the tenant for 75 s")
