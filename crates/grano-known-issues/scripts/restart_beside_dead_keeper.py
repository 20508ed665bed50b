"""A ticket survives its host's reboot, also while one of the two keepers is dead."""

from rig import CONTROL, bug, call, fleet, must, soon

home, keeper, _ = fleet()
plan = home.make("document", "plan")
if not CONTROL:
    keeper.kill()
must(call(plan, "append", "before"))
home.kill()
# A node knows its boot by its lock, so another lock file stands for a reboot.
(home.folder / "data/LOCK").rename("old-lock")
home.start()
if not soon(lambda: call(plan, "read").returncode == 0):
    bug(f"the ticket has not opened for 40 s, and /readyz says {home.readyz()}")
