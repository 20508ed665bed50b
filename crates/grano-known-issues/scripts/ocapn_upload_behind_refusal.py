"""An OCapN client keeps its session if it has queued a large upload behind a call that is refused."""

import asyncio

from rig import CONTROL, bug, lone
from rig.ocapn import Client


async def main():
    ticket = (node := lone(ocapn=True)).make("share", "files")
    client = await Client.dial(node)
    share = await client.fetch(ticket)
    calls = [] if CONTROL else [client.call(share, "put", 5)]
    calls += [client.call(share, "put", "file", bytes(7_000_000)) for _ in range(50)]
    await asyncio.gather(*calls, return_exceptions=True)
    if client.ended:
        bug(f"the uploader's session ended: {client.ended}")


asyncio.run(main())
