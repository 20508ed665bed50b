"""A hand-off works although a firewall rejects TCP as prohibited, and UDP is out for 3 s."""

import threading

from rig import CONTROL, bug, call
from rig.machines import Machine

carols, bobs = Machine(1), Machine(2)
carol, bob = carols.node("carol", "10.0.1.2"), bobs.node("bob", "10.0.2.2")
plan = carol.make("document", "plan")
bob.make("bot", "helper")
bot = bob.mint("bot", "helper", "--first-contact")

hook = "type filter hook input priority 0"
if not CONTROL:
    rule = f"tcp dport {carol.port} reject with icmp host-prohibited"
    carols.shell(f"nft 'table inet firewall {{ chain input {{ {hook}; {rule}; }}; }}'")
rule = f"ip saddr 10.0.2.2 udp dport {carol.port} drop"
carols.shell(f"nft 'table inet outage {{ chain input {{ {hook}; {rule}; }}; }}'")
threading.Timer(3, carols.shell, ["nft delete table inet outage"]).start()
if (done := call(bot, "review", plan)).returncode:
    bug(f"an outage of 3 s failed a hand-off: {done.said}")
