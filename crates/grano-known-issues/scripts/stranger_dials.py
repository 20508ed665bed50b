"""An OCapN client with no ticket cannot make the node dial, by a made-up certificate in a refused call."""

import asyncio

from rig import CONTROL, PORTS, bug, lone
from rig.ocapn import Client, Key
from rig.syrup import Rec, Sym


async def note(reader, _):
    bug(f"the node dialled the stranger's listener, and sent {await reader.readline()}")


async def main():
    port = next(PORTS)
    await asyncio.start_server(note, "127.0.0.1", port)
    client, url = await Client.dial(lone(ocapn=True)), f"ws://127.0.0.1:{port}/chosen/path?by=stranger"
    place = Rec("ocapn-peer", Sym("websocket"), Key().designator, {"url": url})
    give = Key().seal(Rec("desc:handoff-give", client.their_key, place, bytes(32), bytes(32), b"gift"))
    client.send(Rec("desc:export", 0), "nothing", url if CONTROL else give)
    await asyncio.sleep(10)


asyncio.run(main())
