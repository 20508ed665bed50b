"""An OCapN client with no ticket cannot fill the log with its reason for aborting."""

import asyncio

from rig import CONTROL, bug, lone, soon
from rig.ocapn import Client
from rig.syrup import Rec


async def main():
    node = lone(ocapn=True)
    client = await Client.dial(node)
    client.op(Rec("op:abort", "\x01" * (10 if CONTROL else 4_000_000)))
    await client.task
    assert soon(lambda: "an OCapN session has ended" in node.log())
    if soon(lambda: len(node.log()) > 1 << 20, 3):
        bug(f"a stranger wrote {len(node.log()) >> 20} MiB to the log")


asyncio.run(main())
