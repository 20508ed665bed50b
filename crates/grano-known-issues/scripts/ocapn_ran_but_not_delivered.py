"""Over OCapN too, a method that ran is not reported as undelivered, also if it returned a broken reference."""

import asyncio

from rig import PROBE, bug, lone
from rig.ocapn import Broken, Client


async def main() -> None:
    node = lone(PROBE, ocapn=True)
    ticket, client = node.mint("probe", "0"), await Client.dial(node)
    probe = await client.fetch(ticket)
    try:
        await client.call(probe, "broken_promise")
    except Broken as why:
        if str(why).startswith("broken reference, not delivered"):
            bug(f"the method ran, and its caller got: {why}")


asyncio.run(main())
