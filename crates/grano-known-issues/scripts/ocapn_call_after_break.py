"""Over OCapN too, a call that has not started when its caller sees a break never runs."""

import asyncio

from rig import CONTROL, PROBE, bug, drop_packets, lone
from rig.ocapn import Client


async def main() -> None:
    node = lone(program=PROBE, ocapn=True)
    ticket, client, watcher = node.mint("probe", "0"), await Client.dial(node), await Client.dial(node)
    probe, same = await client.fetch(ticket), await watcher.fetch(ticket)
    calls = asyncio.gather(client.call(probe, "nap", 5), client.call(probe, "nap", 0), return_exceptions=True)
    await asyncio.sleep(1)
    if not CONTROL:
        # The node does not hear that the connection has gone.
        port = client.w.get_extra_info("sockname")[1]
        drop_packets(f"tcp sport {port}")
    client.w.transport.abort()
    print(await calls)
    if await watcher.call(same, "nap", 0) == 2:
        bug("the second call started after its caller had seen the break")


asyncio.run(main())
