"""A JavaScript client's call does not start after its deadline, also once its wall clock has been put forward."""

from rig import CONTROL, PROBE, bug, javascript, lone

LATE_CALL = """const probe = await me.open(args[0]), wall = Date.now;
await probe.nap(0);
Date.now = () => wall() + Number(args[1]);
probe.nap(2);
console.log(await grano.withOptions(probe, { startWithinMs: 500 }).nap(0).then(() => 'ran', String));
"""

if javascript(LATE_CALL, lone(PROBE).mint("probe", "0"), 0 if CONTROL else 3000) == "ran":
    bug("a call that was to start within 0.5 s started after 2 s")
