"""A copy of a node's folder, started elsewhere to look at it, leaves the real node alone."""

import shutil
import time

from rig import CONTROL, Node, bug, call, fleet, new_address

home, *_ = fleet()
plan = home.make("document", "plan")
home.stop()
shutil.copytree(home.folder, "copy")
home.start().wait_ready()
copy = Node("copy")
copy.set(listen=new_address(), advertise=None, metrics=new_address(), dial="nobody" if CONTROL else None)
copy.start()
for _ in range(20):
    time.sleep(1)
    if not home.is_ready():
        bug(f"the real node is no longer ready: {home.readyz()[1]}")
assert call(plan, "read").returncode == 0
