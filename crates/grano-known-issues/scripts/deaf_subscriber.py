"""After a drain and an undrain, an OCapN subscriber hears the next line, or its session ends."""

import asyncio

from rig import CONTROL, bug, ring, soon
from rig.ocapn import Client


async def main():
    home, heard = ring(ocapn=True)[0], []
    ticket, client = home.make("document", "plan"), await Client.dial(home)
    listener = client.host(lambda _method, _number, line: heard.append(line))
    await client.call(await client.fetch(ticket), "subscribe", listener)

    def meanwhile():
        home.ok("call", ticket, "append", "before")
        assert soon(lambda: heard == ["before"])
        for command in [] if CONTROL else ["drain", "undrain"]:
            home.ok(command)
        home.ok("call", ticket, "append", "after")
        if not soon(lambda: "after" in heard or client.ended):
            bug(f"40 s later the session is open, and the subscriber has heard only {heard}")

    await asyncio.to_thread(meanwhile)


asyncio.run(main())
