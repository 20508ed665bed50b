"""An OCapN client can read a 1 MB document 400 times in a row. Like Endo, it is slow to release the answers."""

import asyncio

from rig import CONTROL, bug, lone
from rig.ocapn import Broken, Client
from rig.syrup import Rec


async def main():
    node = lone(ocapn=True)
    ticket, client = node.make("document", "plan"), await Client.dial(node)
    document = await client.fetch(ticket)
    await client.call(document, "append", "x" * 1_000_000)
    for answer in range(1, 401):
        try:
            await client.call(document, "read", answer=answer)
        except Broken as error:
            bug(f"read {answer} failed: {error}")
        if CONTROL:
            client.op(Rec("op:gc-answers", [answer]))


asyncio.run(main())
