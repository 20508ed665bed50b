"""A document can be read over OCapN, also after an `append` of text that starts with a byte-order mark."""

import asyncio

from rig import CONTROL, bug, call, lone
from rig.ocapn import Broken, Client


async def main():
    node = lone(ocapn=True)
    ticket = node.make("document", "plan")
    call(ticket, "append", "Notes" if CONTROL else "\ufeffNotes")
    client = await Client.dial(node)
    document = await client.fetch(ticket)
    try:
        await client.call(document, "read")
    except Broken as error:
        bug(f"the document cannot be read: {error}")


asyncio.run(main())
