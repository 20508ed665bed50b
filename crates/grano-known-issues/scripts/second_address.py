"""A node that listens on its machine's second address dials from that one, which alone the network passes."""

from rig import CONTROL, bug, call, shell
from rig.machines import Machine

carols, bobs = Machine(1), Machine(2)
bobs.shell("ip address add 10.0.2.3/24 dev eth0")
if not CONTROL:
    shell("ip rule add from 10.0.2.2 blackhole")
carol, bob = carols.node("carol", "10.0.1.2"), bobs.node("bob", "10.0.2.3")
plan = carol.make("document", "plan")
bob.make("bot", "helper")
bot = bob.mint("bot", "helper", "--first-contact")
if (done := call(bot, "--timeout", "20s", "review", plan)).returncode:
    bug(f"the node could not dial from its second address: {done.said}")
