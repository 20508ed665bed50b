"""A ticket survives its host's crash, also while one of the two keepers is dead."""

from rig import CONTROL, bug, call, must, ring, soon

home, keeper, _ = ring()
plan = home.make("document", "plan")
if not CONTROL:
    keeper.kill()
must(call(plan, "append", "before"))
home.kill()
home.start()
if not soon(lambda: call(plan, "read").returncode == 0):
    bug(f"the ticket has not opened for 40 s, and /readyz says {home.readyz()}")
