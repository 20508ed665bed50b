"""An OCapN client is not sent to a loopback address for the object of a client on another machine."""

import asyncio

from rig import CONTROL, PROBE, Node, bug, shell
from rig.ocapn import Client


async def main() -> None:
    shell("for net in 1 2 3; do ip address add 10.0.$net.2/32 dev lo; done")
    node = Node.init("node", PROBE)
    node.set(ocapn__listen=f"10.0.1.2:{node.ocapn_port}", ocapn__allow_plaintext=True)
    ticket = node.start().wait_ready().mint("board", "news")

    async def dial(source: str, url: str | None) -> Client:
        client = Client(*await asyncio.open_connection("10.0.1.2", node.ocapn_port, local_addr=(source, 0)))
        return await client.start(url)

    # Endo listens on loopback unless it is told otherwise.
    alice, bob = (
        await dial("10.0.2.2", None if CONTROL else "ws://127.0.0.1:9000"),
        await dial("10.0.3.2", None),
    )
    await alice.call(await alice.fetch(ticket), "subscribe", alice.LISTENER)
    if "127.0.0.1:9000" in repr(await bob.call(await bob.fetch(ticket), "listener")):
        bug("the recipient was sent to his own loopback")


asyncio.run(main())
