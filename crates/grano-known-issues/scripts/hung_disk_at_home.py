"""When the home's disk hangs, the two healthy members go on."""

from rig import CONTROL, bug, call, must, ring, soon

home, keeper, _ = nodes = ring(slow_disk=True)
plan = home.make("document", "plan")
must(call(plan, "append", "before"))
(keeper if CONTROL else home).delay_syncs(600)
if not soon(lambda: call(plan, "append", "during").returncode == 0, 60):
    bug(f"no write has worked for 60 s, and /readyz says {[node.readyz() for node in nodes]}")
