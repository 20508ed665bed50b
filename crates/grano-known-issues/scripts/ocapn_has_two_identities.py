"""Over OCapN, another node's document is one object, whether it is taken from a share or from a share inside that."""

import asyncio

from rig import CONTROL, Node, bug, call, lone, must
from rig.ocapn import Client

node = lone(ocapn=True)
node.ok("tenant", "add", "carol")
far = Node.init("far").start().wait_ready()
far.ok("tenant", "add", "carol")
tickets = []
for home, kind, name in [(node, "share", "outer"), (node, "share", "inner"), (far, "document", "plan")]:
    home.ok("object", "create", "carol", kind, name)
    tickets.append(home.ok("ticket", "mint", "carol", kind, name, "--first-contact"))
outer, inner, plan = tickets
for share, name, item in [(outer, "inner", inner), (outer, "plan", plan), (inner, "plan", plan)]:
    must(call(share, "link", name, item))


async def main() -> None:
    client = await Client.dial(node)
    root = await client.fetch(outer if CONTROL else node.mint("share", "outer"))
    one = await client.call(root, "follow", "plan")
    other = await client.call(await client.call(root, "follow", "inner"), "follow", "plan")
    if repr(one) != repr(other):
        bug(f"one document came as two objects, {one} and {other}")


asyncio.run(main())
