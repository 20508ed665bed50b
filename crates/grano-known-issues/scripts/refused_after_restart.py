"""Over OCapN a good ticket is never called unknown, also while its restarted home waits for its keepers."""

import asyncio
import signal

from rig import CONTROL, bug, ring, soon
from rig.ocapn import Broken, Client


async def main():
    home, keeper, _ = ring(ocapn=True)
    ticket = home.make("document", "plan")
    home.stop()
    if not CONTROL:
        keeper.send(signal.SIGSTOP)
    home.start()
    assert soon(lambda: home.readyz()[0] == (200 if CONTROL else 503))
    await asyncio.sleep(1)
    try:
        await (await Client.dial(home)).fetch(ticket)
    except Broken as error:
        if str(error).startswith("refused"):
            bug(f"a good ticket got `{error}`")


asyncio.run(main())
