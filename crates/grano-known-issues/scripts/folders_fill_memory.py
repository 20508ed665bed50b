"""The holder of a folder cannot make the node keep 15 MiB for each small call, by a folder with a long name."""

import asyncio

from rig import CONTROL, bug, lone
from rig.ocapn import Broken, Client


async def main():
    node = lone(ocapn=True)
    node.make("share", "files")
    client, before = await Client.dial(node), node.mebibytes()
    folder = await client.fetch(node.mint("folder", "files/reports"))
    try:
        long = await client.call(folder, "folder", "x" * (10 if CONTROL else 15 << 20))
        for _ in range(100):
            await client.call(long, "folder", "a")
    except Broken as error:
        print("the client got:", error)
    await asyncio.sleep(5)
    if (grown := node.mebibytes() - before) > 1000:
        bug(f"the node has grown by {grown} MiB")


asyncio.run(main())
