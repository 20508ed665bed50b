"""A home keeps its ledger when its line falls from 30 Mbit/s to 250 kbit/s during a large save."""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, GRANO, bug, soon
from rig.machines import ring_of_machines

nodes, machines = ring_of_machines()
home, machine = nodes[0], machines[0]
share = home.make("share", "files")
Path("file").write_bytes(os.urandom(7_000_000))
machine.shell(
    "ip link set eth0 gso_max_segs 1; tc qdisc add dev eth0 root tbf rate 30mbit burst 16k latency 50ms"
)


def sent() -> int:
    return int(machine.shell("tc -s qdisc show dev eth0").split("Sent ")[1].split()[0])


subprocess.Popen([*machine.enter, GRANO, "call", share, "put", "file", "@file"])
assert soon(lambda: sent() > 3_000_000)
if not CONTROL:
    machine.shell("tc qdisc change dev eth0 root tbf rate 250kbit burst 16k latency 50ms")
before = len(home.log())
if soon(lambda: "stopped serving a ledger" in home.log()[before:], 30):
    bug("the home lost its ledger")
