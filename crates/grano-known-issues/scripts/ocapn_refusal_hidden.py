"""Over OCapN too, no call passes one that was refused until its sender has heard of that."""

import asyncio

from rig import CONTROL, PROBE, bug, lone
from rig.ocapn import Client


async def main():
    node = lone(program=PROBE, ocapn=True)
    ticket, client, watcher = node.mint("probe", "0"), await Client.dial(node), await Client.dial(node)
    probe, same = await client.fetch(ticket), await watcher.fetch(ticket)
    if not CONTROL:
        client.task.cancel()
    refused, _later = client.call(probe, "nap", "no number"), client.call(probe, "nap", 0)
    await asyncio.sleep(2)
    client.w.transport.abort()
    if await watcher.call(same, "nap", 0) == 1 and not refused.done():
        bug("a call passed a refusal that its sender never heard")


asyncio.run(main())
