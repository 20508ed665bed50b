"""Beside a transfer, a Cubic flow gets a quarter of a 10 Mbit/s path, also if that has a queue of only 2 ms."""

import os
import socket
import subprocess
import threading
import time
from pathlib import Path

from rig import CONTROL, bug, call, shell, soon
from rig.machines import Machine

SINK = "import socket; peer, _ = socket.create_server(('10.0.1.2', 9000)).accept()\nwhile peer.recv(1 << 16): pass"

far = Machine(1)
share = far.node("carol", "10.0.1.2").make("share", "files")
subprocess.Popen([*far.enter, "python3", "-c", SINK])
shell("ip link set to1 gso_max_segs 1")
shell(f"tc qdisc add dev to1 root tbf rate 10mbit burst 3k latency {50 if CONTROL else 2}ms")
Path("file").write_bytes(os.urandom(8_000_000))


def upload():
    while True:
        call(share, "put", "file", "@file")


threading.Thread(target=upload, daemon=True).start()
flow = socket.socket()
flow.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
flow.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
assert soon(lambda: flow.connect_ex(("10.0.1.2", 9000)) == 0)
began, sent = time.monotonic(), 0
while time.monotonic() < began + 30:
    sent += flow.send(bytes(10_000))
if (part := sent * 8 / (time.monotonic() - began) / 10e6) < 0.25:
    bug(f"Cubic got {part:.0%} of the path")
