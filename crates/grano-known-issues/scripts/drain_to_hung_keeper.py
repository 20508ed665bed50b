"""Tickets go on working through a drain, if one keeper is sound. Each keeper's disk hangs in turn."""

import time

from rig import CONTROL, bug, ring

nodes = home, *keepers = ring(slow_disk=True)
home.make("document", "plan")
for keeper in keepers:
    time.sleep(3)
    keeper.delay_syncs(0 if CONTROL else 25)
    time.sleep(2)
    drain = home.run("drain")
    if drain.returncode:
        bug(f"the drain failed beside a sound keeper: {drain.said}")
    keeper.delay_syncs(0)
    home.ok("undrain")
    for node in nodes:
        node.wait_ready()
