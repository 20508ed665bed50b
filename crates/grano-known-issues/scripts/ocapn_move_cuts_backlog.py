"""A tenant's move drops no one-way message that waits for a slow OCapN client who holds one of its objects."""

import asyncio

from rig import CONTROL, PROBE, bug, call, fleet, javascript, must, start_all
from rig.ocapn import Client
from rig.syrup import Rec

COUNT = 5000


class SlowClient(Client):
    async def message(self) -> Rec:
        await asyncio.sleep(0.02)
        return await super().message()


async def main() -> None:
    nodes = fleet(program=PROBE, start=False)
    home, other, third = nodes
    home.set(ocapn__listen=f"127.0.0.1:{home.ocapn_port}")
    start_all(nodes)
    board, plan = home.mint("board", "news"), home.make("document", "plan", "dave")
    client = await SlowClient.dial(home)
    await client.fetch(plan)
    await client.call(await client.fetch(board), "subscribe", client.LISTENER)
    sender = third.mint("board", "news", "erin")
    javascript("await me.open(args[0]).subscribe(await me.open(args[1]).listener());", sender, board)

    must(call(sender, "notify", COUNT, 10_000))
    if not CONTROL:
        must(await asyncio.to_thread(home.run, "tenant", "move", "dave", other.key))
    heard = -1
    while heard < client.notes < COUNT:
        heard = client.notes
        await asyncio.sleep(5)
    if client.notes < COUNT:
        bug(f"the listener got {client.notes} of {COUNT} accepted messages")


asyncio.run(main())
