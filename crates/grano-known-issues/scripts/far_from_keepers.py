"""Some member serves a ledger whose home is a round trip of 3 s from both keepers."""

import fcntl
import os
import queue
import struct
import threading
import time

from rig import CONTROL, bug, call, must, shell, soon
from rig.machines import ring_of_machines

TUNSETIFF, PLAIN_TUN = 0x400454CA, 0x1001
DELAY = 0.3 if CONTROL else 1.5

(home, *_), _ = ring_of_machines()
plan = home.make("document", "plan")
must(call(plan, "append", "near"))

tun, packets = os.open("/dev/net/tun", os.O_RDWR), queue.Queue()
fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"slow", PLAIN_TUN))


def take():
    while True:
        packet = os.read(tun, 65536)
        packets.put((time.monotonic() + DELAY, packet))


def give():
    while True:
        due, packet = packets.get()
        time.sleep(max(0, due - time.monotonic()))
        os.write(tun, packet)


for work in (take, give):
    threading.Thread(target=work, daemon=True).start()
shell("""ip link set slow up; ip route add default dev slow table 100
    for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$filter; done
    for keeper in 2 3; do
        ip rule add iif to1 to 10.0.$keeper.2 lookup 100; ip rule add iif to$keeper to 10.0.1.2 lookup 100
    done""")
time.sleep(5)
if not soon(lambda: call(plan, "append", "far").returncode == 0, 40):
    bug("no member has taken a write for 40 s")
