"""An outage of under 4 s costs no home its ledger, also over TCP with a round trip of 200 ms."""

import random
import subprocess
import time

from rig import CONTROL, GRANO, bug, shell, soon
from rig.machines import delay_routing, ring_of_machines


def drop_routed(table: str, *rules: str) -> None:
    drops = "".join(f"{rule} drop;" for rule in rules)
    shell(f"nft 'table ip {table} {{ chain on {{ type filter hook forward priority 0; {drops} }}; }}'")


if not CONTROL:
    drop_routed("firewall", "meta l4proto udp")
nodes, machines = ring_of_machines()
home, plan = nodes[0], nodes[0].make("document", "plan")
delay_routing(0.1)
subprocess.Popen([*machines[0].enter, "sh", "-c", 'while :; do "$0" call "$1" append x; done', GRANO, plan])
time.sleep(5)
before = len(home.log())
for _ in range(10):
    drop_routed("outage", "ip saddr 10.0.1.2", "ip daddr 10.0.1.2")
    time.sleep(3.85)
    shell("nft delete table ip outage")
    if soon(lambda: "stopped serving a ledger" in home.log()[before:], 6 + random.random()):
        bug("the home lost its ledger")
