"""An OCapN argument of over 16 MiB fails its call, and no other."""

import asyncio
import contextlib

from rig import CONTROL, bug, lone
from rig.ocapn import Broken, Client


async def main() -> None:
    node = lone(ocapn=True)
    ticket, client = node.make("share", "files"), await Client.dial(node)
    share = await client.fetch(ticket)
    with contextlib.suppress(Broken):
        await client.call(share, "put", "film", bytes((15 if CONTROL else 17) << 20))
    try:
        await client.call(share, "list")
    except Broken as why:
        bug(f"the next call failed: {why}")


asyncio.run(main())
