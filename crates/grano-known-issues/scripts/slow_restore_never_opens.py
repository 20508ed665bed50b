"""With keepers too, a ticket opens if its object's restore takes 17 s of the 25 s that are allowed."""

import time

from rig import CONTROL, PROBE, bug, call, lone, ring

home = lone(program=PROBE) if CONTROL else ring(program=PROBE)[0]
ticket = home.mint("probe", "17")
for _ in range(2):
    time.sleep(5)
    if (done := call(ticket, "nap", 0)).returncode == 0:
        break
else:
    bug(f"the ticket did not open: {done.said}")
