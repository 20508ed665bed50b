"""`grano readdress HOST:PORT` keeps the URL by which pages reach the node, or says that it has dropped it."""

from rig import CONTROL, Node, bug, must, new_address

URL = "wss://localhost/node"

node = Node.init("node")
node.set(advertise=[f"127.0.0.1:{node.port}", URL])
node.start().wait_ready()
moved = node.run("readdress", new_address(), *[URL] * CONTROL)
must(moved)
if URL not in node.text("grano.toml") + moved.said:
    bug(f"the URL was dropped without a word: {moved.said}")
