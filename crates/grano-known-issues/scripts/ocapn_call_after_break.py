"""Over OCapN too, a call that has not started when its caller sees a break never runs."""

import asyncio
import subprocess

from rig import CONTROL, PROBE, bug, lone
from rig.ocapn import Client


async def main():
    node = lone(program=PROBE, ocapn=True)
    ticket, client, watcher = node.mint("probe", "0"), await Client.dial(node), await Client.dial(node)
    probe, same = await client.fetch(ticket), await watcher.fetch(ticket)
    calls = asyncio.gather(client.call(probe, "nap", 5), client.call(probe, "nap", 0), return_exceptions=True)
    await asyncio.sleep(1)
    if not CONTROL:
        # The node does not hear that the connection has gone.
        port = client.w.get_extra_info("sockname")[1]
        rule = f"type filter hook input priority 0; tcp sport {port} drop;"
        subprocess.run(["nft", f"table inet cut {{ chain in {{ {rule} }}; }}"], check=True)
    client.w.transport.abort()
    print(await calls)
    if await watcher.call(same, "nap", 0) == 2:
        bug("the second call started after its caller had seen the break")


asyncio.run(main())
