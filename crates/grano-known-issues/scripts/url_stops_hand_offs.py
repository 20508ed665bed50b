"""A hand-off works within a fleet on a private network, also if its nodes advertise a proxy's URL for pages."""

from pathlib import Path

from rig import CONTROL, Node, bug, call, grano, must, new_address, shell, start_all

# A node dials its keepers and the seeds anywhere, and neither of these two is one for the other.
COUNT, BOB, CAROL = 10, 5, 8

Path("hosts").write_text("127.0.0.1 localhost\n10.9.0.2 app.example.com\n")
shell("ip address add 10.9.0.1/24 dev lo; mount --bind hosts /etc/hosts")
must(grano("init", "site", *[f"-a{new_address('10.9.0.1')}" for _ in range(COUNT)]))
nodes = [Node(f"site/node{index}") for index in range(COUNT)]
for node in [] if CONTROL else nodes:
    node.set(advertise=[f"10.9.0.1:{node.port}", f"wss://app.example.com/{node.folder.name}"])
start_all(nodes)
Path("plan.ticket").write_text(nodes[CAROL].make("document", "plan"))
review = call(nodes[BOB].make("bot", "bot", "bob"), "review", "plan.ticket", "--timeout", "20s")
if review.returncode:
    bug(f"the hand-off failed: {review.said}")
