"""Beside a transfer, a Cubic flow gets a quarter of a 10 Mbit/s path, also if that has a queue of only 2 ms."""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, GRANO, bug, must, run, shell
from rig.machines import Machine

SINK = """import socket
peer, _ = socket.create_server(("10.0.2.2", 9000)).accept()
while peer.recv(1 << 16): pass
"""
FLOW = """import socket, time
flow, sent = socket.socket(), 0
flow.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
flow.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
flow.connect(("10.0.2.2", 9000))
began = time.monotonic()
while time.monotonic() < began + 30: sent += flow.send(bytes(10_000))
print(sent * 8 / (time.monotonic() - began))
"""

near, far = Machine(1), Machine(2)
subprocess.Popen([*far.enter, "python3", "-c", SINK])
share = far.node("carol", "10.0.2.2").make("share", "files")
near.shell("ip link set eth0 gso_max_segs 1")
shell(f"tc qdisc add dev to2 root tbf rate 10mbit burst 3k latency {50 if CONTROL else 2}ms")
Path("file").write_bytes(os.urandom(8_000_000))
subprocess.Popen([*near.enter, "sh", "-c", 'while "$0" call "$1" put file @file; do :; done', GRANO, share])
if (part := float(must(run(*near.enter, "python3", "-c", FLOW))) / 10e6) < 0.25:
    bug(f"Cubic got {part:.0%} of the path")
