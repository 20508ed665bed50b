"""A saved object's stream shows no change that a crash can undo, also if a channel feeds it."""

import subprocess
import time
from pathlib import Path

from rig import CONTROL, GRANO, PROBE, bug, call, drop_packets, fleet, must, soon

home, *keepers = fleet(program=PROBE)
account, seen = home.make("account", "main"), Path("seen")
subprocess.Popen([GRANO, "call", account, "watch"], stdout=seen.open("w"))
assert soon(lambda: call(account, "deposit", 0) and seen.read_text())
# By then the links have moved to UDP.
time.sleep(3)
if not CONTROL:
    for keeper in keepers:
        drop_packets(f"udp sport {home.port} udp dport {keeper.port}")
        drop_packets(f"tcp dport {{ {home.port}, {keeper.port} }}")
deposit = subprocess.Popen([GRANO, "call", account, "deposit", "100"])
was_shown = soon(lambda: "100" in seen.read_text(), 2)
deposit.kill()
home.kill()
assert soon(lambda: call(account, "balance").returncode == 0)
if was_shown and must(call(account, "balance")) == "0":
    bug("the watcher saw a deposit that the crash undid")
