"""Nor does an OCapN call to another node pass one that was refused, until its sender has heard of that."""

import asyncio

from rig import CONTROL, PROBE, Node, bug, lone
from rig.ocapn import Client


async def main():
    node = lone(program=PROBE, ocapn=True)
    far = Node("far", program=PROBE).start().wait_ready().mint("probe", "0")
    ticket, client, watcher = node.mint("probe", "0"), await Client.dial(node), await Client.dial(node)
    probe, same = [await it.call(await it.fetch(ticket), "open", far) for it in (client, watcher)]
    if not CONTROL:
        client.task.cancel()
    refused, _later = client.call(probe, "nap", "no number"), client.call(probe, "nap", 0)
    await asyncio.sleep(2)
    client.w.transport.abort()
    if await watcher.call(same, "nap", 0) == 1 and not refused.done():
        bug("a call passed a refusal that its sender never heard")


asyncio.run(main())
