"""Exit code 69 means that a command certainly did not happen, also while the node is drained and undrained."""

import threading
import time

from rig import CONTROL, bug, ring

home, outcomes, is_done = ring()[0], {}, threading.Event()


def add(worker):
    while not is_done.is_set():
        name = f"tenant-{worker}-{len(outcomes)}"
        outcomes[name] = home.run("tenant", "add", name).returncode


for number in range(4):
    threading.Thread(target=add, args=(number,)).start()
end = time.time() + 45
while time.time() < end:
    if not CONTROL:
        home.run("drain")
        home.run("undrain")
    time.sleep(0.2)
    for name in home.run("tenant", "list").stdout.split():
        if outcomes.get(name) == 69:
            bug(f"`tenant add {name}` exited with 69, and the tenant was added")
is_done.set()
