"""A hand-off works although a firewall rejects TCP as prohibited, and UDP is out for 3 s."""

import threading

from rig import CONTROL, bug, call
from rig.machines import Machine

carols, bobs = Machine(1), Machine(2)
carol = carols.node("carol", "10.0.1.2")
plan = carol.make("document", "plan")


def add_rule(table, rule):
    carols.shell(f"nft 'table inet {table} {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'")


if not CONTROL:
    add_rule("firewall", f"tcp dport {carol.port} reject with icmp host-prohibited")
# Each try has a new node, which has never met Carol's.
for number in range(4):
    bob = bobs.node(f"bob{number}", "10.0.2.2")
    bob.make("bot", "helper")
    bot = bob.mint("bot", "helper", "--first-contact")
    add_rule("outage", f"ip saddr 10.0.2.2 udp dport {carol.port} drop")
    outage = threading.Timer(3, carols.shell, ["nft delete table inet outage"])
    outage.start()
    if (done := call(bot, "review", plan)).returncode:
        bug(f"an outage of 3 s failed a hand-off: {done.said}")
    outage.join()
