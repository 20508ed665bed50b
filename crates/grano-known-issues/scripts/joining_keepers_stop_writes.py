"""A node that is given keepers goes on writing while they copy its ledger over a slow path."""

import os
import time
from pathlib import Path

from rig import CONTROL, Node, bug, call, lone, must, shell

home = lone()
plan, files = home.make("document", "plan"), home.make("share", "files")
Path("file").write_bytes(os.urandom(4 << 20))
for index in range(0 if CONTROL else 4):
    must(call(files, "put", f"file{index}", "@file"))
home.stop()

shell("""tc qdisc add dev lo root handle 1: htb
    tc class add dev lo parent 1: classid 1:1 htb rate 4mbit
    tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.2/31 flowid 1:1""")
keepers = [Node(f"keeper{index}", host=f"127.0.0.{index}", keeps_for=[home]) for index in (2, 3)]
home.set(keepers=keepers)
for keeper in keepers:
    keeper.start()
home.start().wait_ready()
end = time.monotonic() + 20
while time.monotonic() < end:
    append = call(plan, "append", "x", "--timeout", "15s")
    # References break once when the first keepers join.
    if append.returncode and call(plan, "append", "x", "--timeout", "15s").returncode:
        bug(f"writes fail while the keepers copy: {append.said}")
