"""An OCapN peer's one-way message starts, or the peer is told how many did not, also when its target moves."""

import asyncio
import re

from rig import CONTROL, bug, call, fleet, must, start_all
from rig.ocapn import Client, theirs
from rig.syrup import Rec, Sym


async def main() -> None:
    nodes = home, other, _ = fleet(start=False)
    home.set(ocapn__listen=f"127.0.0.1:{home.ocapn_port}")
    start_all(nodes)
    ticket, client = home.make("document", "plan"), await Client.dial(home)
    document = await client.fetch(ticket)

    # What it writes from here on is still on its way when the tenant moves.
    client.task.cancel()
    if not CONTROL:
        await asyncio.to_thread(home.ok, "tenant", "move", "carol", other.id)
    for _ in range(10):
        client.op(Rec("op:deliver-only", theirs(document), [Sym("append"), "x"]))
    await asyncio.wait([asyncio.create_task(client.serve())], timeout=5)

    lost = 10 - must(call(ticket, "read")).count("x")
    print(f"the session's end: {client.ended}")
    if lost and not re.search(r"one-way message", client.ended or ""):
        bug(f"{lost} one-way messages were lost without a word")


asyncio.run(main())
