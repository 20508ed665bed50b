"""A tenant's move drops no one-way message that waits for an OCapN client who holds one of its objects."""

import asyncio
import time

from rig import CONTROL, PROBE, bug, call, fleet, must, start_all
from rig.ocapn import Client

COUNT = 1000


async def main() -> None:
    nodes = fleet(program=PROBE, start=False)
    home, other, _ = nodes
    home.set(ocapn__listen=f"127.0.0.1:{home.ocapn_port}")
    start_all(nodes)
    board, plan, client = (
        home.mint("board", "news"),
        home.make("document", "plan", "dave"),
        await Client.dial(home),
    )
    await client.fetch(plan)
    await client.call(await client.fetch(board), "subscribe", client.LISTENER)

    # The client reads nothing until the next `await`.
    must(call(board, "notify", COUNT))
    if not CONTROL:
        print(home.run("tenant", "move", "dave", other.key).said)
    time.sleep(1)
    await client.await_notes(COUNT)
    if client.notes < COUNT:
        bug(f"the listener got {client.notes} of {COUNT} accepted messages")


asyncio.run(main())
