"""An OCapN client that asks another node's share for many large files at once keeps its session."""

import asyncio
import os
import time
from pathlib import Path

from rig import CONTROL, PROBE, Node, bug, call, lone, must
from rig.ocapn import Client


async def main():
    node = lone(program=PROBE, ocapn=True)
    ticket = Node("far").start().wait_ready().make("share", "files")
    Path("file").write_bytes(os.urandom(7_000_000))
    must(call(ticket, "put", "file", "@file"))
    client = await Client.dial(node)
    share = await client.call(await client.fetch(node.mint("probe", "0")), "open", ticket)
    at_once = 1 if CONTROL else 80
    for _ in range(80 // at_once):
        reads = [client.call(share, "get", "file") for _ in range(at_once)]
        # It is slower than the link between the nodes.
        time.sleep(at_once / 10)
        await asyncio.gather(*reads, return_exceptions=True)
    if client.ended:
        # A client that is behind with its reading never gets the `op:abort`, so only the log has the reason.
        ends = [line for line in node.log().splitlines() if "an OCapN session has ended" in line]
        bug(f"the reader's session ended: {ends}")


asyncio.run(main())
