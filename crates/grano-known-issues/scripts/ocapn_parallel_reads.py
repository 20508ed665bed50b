"""An OCapN client that asks for many large files at once, and reads what it is sent, keeps its session."""

import asyncio
import os
from pathlib import Path

from rig import CONTROL, bug, call, lone, must
from rig.ocapn import Client


async def main():
    ticket = (node := lone(ocapn=True)).make("share", "files")
    Path("file").write_bytes(os.urandom(7_000_000))
    must(call(ticket, "put", "file", "@file"))
    client = await Client.dial(node)
    share = await client.fetch(ticket)
    at_once = 1 if CONTROL else 80
    for _ in range(80 // at_once):
        reads = [client.call(share, "get", "file") for _ in range(at_once)]
        await asyncio.gather(*reads, return_exceptions=True)
    if client.ended:
        bug(f"the reader's session ended: {client.ended}")


asyncio.run(main())
