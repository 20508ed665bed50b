"""After a clean stop one keeper is enough, also if the home was stopped before it was ready."""

import signal
import time

from rig import CONTROL, bug, ring, soon

home, _, dead = ring()
home.make("document", "plan")
dead.kill()
time.sleep(10)
for delay in (0.5, 0.2, 0.1, 0, 0):
    home.stop(signal.SIGTERM)
    home.start()
    assert soon(lambda: home.readyz()[0] != 0)
    if CONTROL:
        home.wait_ready()
    time.sleep(delay)
    home.stop(signal.SIGTERM)
    home.start()
    if not soon(home.is_ready, 30):
        bug(f"two clean stops left a ledger waiting: {home.readyz()}")
