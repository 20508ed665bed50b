"""A float that is given to `grano call` reaches the method bit for bit."""

from rig import CONTROL, PROBE, bug, call, lone, must

sent = "931.73" if CONTROL else "931.7299906672035"
seen = must(call(lone(program=PROBE).mint("probe", "0"), "float", sent))
if seen != sent:
    bug(f"{sent} reached the method as {seen}")
