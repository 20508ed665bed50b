"""An OCapN subscriber hears each line at its own pace, although another client has stopped reading."""

import asyncio
import time

from rig import CONTROL, bug, lone, soon
from rig.ocapn import Client


async def main():
    node, heard = lone(ocapn=True), []
    ticket = node.make("document", "plan")
    quick, slow = await Client.dial(node), await Client.dial(node)
    document, same = await quick.fetch(ticket), await slow.fetch(ticket)
    await quick.call(document, "subscribe", quick.host(lambda _method, number, _line: heard.append(number)))
    await asyncio.gather(*[slow.call(same, "subscribe", slow.host(lambda *_: None)) for _ in range(700)])
    slow.stall = time.time() + (0 if CONTROL else 25)
    for _ in range(10):
        await quick.call(document, "append", "x" * 200_000)
        await asyncio.sleep(0.05)
    if not await asyncio.to_thread(soon, lambda: len(heard) == 10, 10):
        bug(f"after 10 s the quick client has heard {len(heard)} lines of 10")


asyncio.run(main())
