"""A home whose keepers are 140 ms away keeps its ledger through an outage of 4 s during a large save."""

import asyncio
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

from rig import CONTROL, GRANO, Node, bug, call, must, start_all

DELAY = 0.07
loop, cut_until, passed = asyncio.new_event_loop(), 0.0, 0


def listen(port, take):
    end = socket.socket(type=socket.SOCK_DGRAM)
    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    end.bind(("127.0.0.1", port))
    loop.add_reader(end, lambda: take(*end.recvfrom(65536)))
    return end


def put_far_away(node, ports):
    """Takes its place at its address, and passes datagrams on. Those between nodes are late."""
    backs = {}

    def send(end, data, to, caller):
        global passed
        if caller[1] not in ports.values():
            end.sendto(data, to)
        elif time.monotonic() >= cut_until or ports[home] not in (caller[1], ports[node]):
            passed += len(data)
            loop.call_later(DELAY, end.sendto, data, to)

    def take(data, caller):
        if caller not in backs:
            backs[caller] = listen(0, lambda reply, _: send(front, reply, caller, caller))
        send(backs[caller], data, ("127.0.0.1", ports[node]), caller)

    front = listen(node.port, take)
    node.set(listen=f"127.0.0.1:{ports[node]}", advertise=[f"127.0.0.1:{node.port}"])


home, *_ = nodes = [Node(f"node{index}") for index in range(3)]
for node in nodes:
    others = [other for other in nodes if other is not node]
    node.set(keepers=others, keeps_for=others, threads=1, metrics=f"127.0.0.1:{node.port + 1}")
    put_far_away(node, {it: it.port + 500 for it in nodes})
threading.Thread(target=loop.run_forever, daemon=True).start()
start_all(nodes)

share = home.make("share", "files")
Path("file").write_bytes(os.urandom(4 << 20))
# These open the ledger's window.
for _ in range(5):
    must(call(share, "put", "file", "@file"))
for _ in range(3):
    before = passed
    save = subprocess.Popen([GRANO, "call", share, "put", "file", "@file"])
    while passed < before + 100_000:
        time.sleep(0.002)
    cut_until = time.monotonic() + (0 if CONTROL else 4)
    save.wait()
    if "stopped serving a ledger" in home.log():
        bug("the home lost its ledger")
    for _ in range(3):
        must(call(share, "put", "file", "@file"))
