"""A ledger starts if its three members run and two have its data, also while an unused spare is dead."""

from rig import CONTROL, bug, call, fleet, soon, start_all

nodes = fleet(7, start=False)
home, sound, emptied, _, _, spare, _ = nodes
home.set(spares=[spare])
start_all(nodes)
plan = home.make("document", "plan")
if not CONTROL:
    spare.kill()
emptied.lose_disk()
home.kill()
sound.kill()
for node in (emptied, sound, home):
    node.start()
if not soon(lambda: call(plan, "append", "Ship it.").returncode == 0):
    bug(f"nothing has been served for 40 s: {home.readyz()}")
