"""Over OCapN, one document is one object, whether it is taken from a share or from a share inside that."""

import asyncio

from rig import CONTROL, bug, call, lone, must
from rig.ocapn import Client

node = lone(ocapn=True)
node.ok("tenant", "add", "carol")
tickets = []
for kind, name in [("share", "outer"), ("share", "inner"), ("document", "plan")]:
    node.ok("object", "create", "carol", kind, name)
    tickets.append(node.ok("ticket", "mint", "carol", kind, name, "--first-contact"))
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
