"""Over OCapN too, a call that has not started when its caller sees a break never runs."""

import asyncio

from rig import PROBE, bug, lone
from rig.ocapn import Client
from rig.syrup import Rec


async def main():
    node = lone(program=PROBE, ocapn=True)
    ticket, client, watcher = node.mint("probe", "0"), await Client.dial(node), await Client.dial(node)
    probe, same = await client.fetch(ticket), await watcher.fetch(ticket)
    calls = asyncio.gather(client.call(probe, "nap", 5), client.call(probe, "nap", 0), return_exceptions=True)
    await asyncio.sleep(1)
    client.op(Rec("op:abort", "leaving"))
    print(await calls)
    if await watcher.call(same, "nap", 0) == 2:
        bug("the second call started after its session had ended")


asyncio.run(main())
