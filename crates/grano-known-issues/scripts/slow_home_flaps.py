"""A home whose syncs take 1.5 s gets its tenants back once, or not at all."""

import time

from rig import CONTROL, bug, call, ring, soon

home, *keepers = ring(slow_disk=True)
plan = home.make("document", "plan")
home.delay_syncs(0 if CONTROL else 1.5)
home.kill()
assert soon(lambda: call(plan, "append", "away").returncode == 0)
home.start()


def is_flapping():
    call(plan, "append", "after")
    time.sleep(2)
    return sum(keeper.log().count(f"handed over to {home.key}") for keeper in keepers) > 3


if soon(is_flapping, 100):
    bug("the tenants were handed to their home four times")
