"""After an OCapN client has gone, none of its messages runs without the earlier ones."""

import asyncio

from rig import CONTROL, PROBE, bug, lone
from rig.ocapn import Client, theirs
from rig.syrup import Rec, Sym


async def main():
    node = lone(program=PROBE, ocapn=True)
    ticket, client, watcher = node.mint("probe", "0"), await Client.dial(node), await Client.dial(node)
    probe, same = await client.fetch(ticket), await watcher.fetch(ticket)
    calls = [client.call(probe, "nap", 3 if CONTROL else 34), client.call(probe, "nap", 0)]
    # A one-way message. Its length shows whether it ran.
    client.op(Rec("op:deliver", theirs(probe), [Sym("nap"), 5], False, False))
    await asyncio.sleep(1)
    client.w.close()
    await asyncio.gather(*calls, return_exceptions=True)
    began = asyncio.get_running_loop().time()
    naps = await watcher.call(same, "nap", 0)
    if naps == 2 and asyncio.get_running_loop().time() - began > 36:
        bug("the second call was skipped, and the message behind it ran")


asyncio.run(main())
