"""With UDP blocked, a download on a 2 Mbit/s path outlasts 12 s in which a round trip takes 2.4 s."""

import fcntl
import heapq
import os
import select
import struct
import subprocess
import threading
import time
from pathlib import Path

from rig import CONTROL, GRANO, Node, bug, call, must, shell, soon
from rig.machines import Machine

TUNSETIFF, TUN_WITHOUT_HEADER, TCP = 0x400454CA, 0x1001, 6
delay = 0.02


def tunnel(name):
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH22x", name, TUN_WITHOUT_HEADER))
    return end


def carry(ends):
    """Passes TCP on in order, behind a queue of 0.5 s."""
    flying, free, last = [], [0, 0], [0, 0]
    while True:
        wait = max(0, flying[0][0] - time.monotonic()) if flying else 1
        for end in select.select(ends, [], [], wait)[0]:
            side, packet, now = ends.index(end), os.read(end, 65536), time.monotonic()
            if packet[0] >> 4 == 4 and packet[9] == TCP and free[side] - now < 0.5:
                free[side] = max(free[side], now) + len(packet) * 8 / 2e6
                last[side] = max(free[side] + delay, last[side] + 1e-6)
                heapq.heappush(flying, (last[side], side, packet))
        while flying and flying[0][0] <= time.monotonic():
            _, side, packet = heapq.heappop(flying)
            os.write(ends[1 - side], packet)


far, ends = Machine(1), [tunnel(b"near"), tunnel(b"far")]
shell(f"ip link set far netns {far.enter[2]}; ip address add 10.9.0.1/24 dev near; ip link set near up")
far.shell("ip address add 10.9.0.2/24 dev far; ip link set far up; ip link set eth0 down")
threading.Thread(target=carry, args=[ends], daemon=True).start()

node = Node("node", host="10.9.0.1").start()
assert soon(lambda: node.run("tenant", "add", "carol").returncode == 0)
share = node.make("share", "files")
Path("file").write_bytes(os.urandom(8_000_000))
must(call(share, "put", "file", "@file"))
command = [*far.enter, GRANO, "call", "--timeout", "100s", share, "get", "file"]
download = subprocess.Popen(command, stdout=subprocess.DEVNULL)
time.sleep(5)
assert download.poll() is None
delay = 0.02 if CONTROL else 1.2
time.sleep(12)
delay = 0.02
if soon(download.poll, 13):
    bug(f"the link broke, and the download exited with {download.returncode}")
