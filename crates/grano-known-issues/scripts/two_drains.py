"""A home can be drained straight after one of its keepers, since the other keeper is ready."""

import random
import time

from rig import CONTROL, bug, ring

home, *keepers = nodes = ring()
for keeper in keepers * 5:
    time.sleep(1 + random.random())
    keeper.ok("drain")
    time.sleep(1 if CONTROL else 0)
    if (done := home.run("drain")).returncode:
        bug(f"the drain failed beside a ready keeper: {done.said}")
    home.ok("undrain")
    keeper.ok("undrain")
    for node in nodes:
        node.wait_ready()
