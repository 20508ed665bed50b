"""An OCapN client's long polls are dropped within 60 s of its going."""

import asyncio

from rig import PROBE, bug, call, lone, must, soon
from rig.ocapn import Client


async def main():
    node = lone(program=PROBE, ocapn=True)
    ticket, client = node.mint("probe", "0"), await Client.dial(node)
    # It keeps the probe in memory, and with it the count.
    other = await Client.dial(node)
    await other.fetch(ticket)
    probe = await client.fetch(ticket)
    for _ in range(20):
        client.call(probe, "poll").add_done_callback(asyncio.Future.exception)
    assert await client.call(probe, "polls") == 20
    client.w.close()
    if not await asyncio.to_thread(soon, lambda: must(call(ticket, "polls")) == "0", 65):
        bug("the polls still wait, 65 s after their caller left")


asyncio.run(main())
