"""`keeper replace` refuses an address at which the new keeper does not answer."""

import time

from rig import CONTROL, Node, bug, call, start_all

nodes = home, staying, old, new = [Node(f"node{index}") for index in range(4)]
home.set(keepers=[staying, old])
for keeper in nodes[1:]:
    keeper.set(keeps_for=[home])
start_all(nodes[:3])
old.kill()
start_all([new])
address = new.id if CONTROL else f"{new.key}@127.0.0.1:19999"
if home.run("keeper", "replace", old.key, address).returncode == 0:
    plan = home.make("document", "plan")
    staying.stop()
    time.sleep(3)
    home.ok("drain")
    read = call(plan, "read")
    if read.returncode:
        bug(f"the address was accepted, and a new ticket fails at that keeper: {read.said}")
