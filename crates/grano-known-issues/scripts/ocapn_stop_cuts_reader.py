"""A stop delivers for 60 s, also to an OCapN listener whose line needs 45 s for the accepted messages."""

import asyncio

from rig import CONTROL, PROBE, bug, call, lone, must, shell
from rig.ocapn import Client

COUNT = 1800


async def main() -> None:
    shell("ip link set lo mtu 1500")
    node = lone(PROBE, ocapn=True)
    board, client = node.mint("board", "news"), await Client.dial(node)
    await client.call(await client.fetch(board), "subscribe", client.LISTENER)
    must(call(board, "notify", COUNT))
    shell("tc qdisc add dev lo root tbf rate 3400kbit burst 70k latency 50ms")
    if not CONTROL:
        node.process.terminate()
    await client.await_notes(COUNT)
    if client.notes < COUNT:
        bug(f"the listener got {client.notes} of {COUNT} accepted messages")


asyncio.run(main())
