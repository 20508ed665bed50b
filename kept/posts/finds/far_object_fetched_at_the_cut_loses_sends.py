#!/usr/bin/env python3
"""4.1172. M4 and M9, stopping.md: a move first finishes the one-way messages that have been accepted.

Steps: Alice and Bob are on two nodes. A client's call to Alice returns Bob's account, and is the last call that her move's
hold waits for. The client awaits that reference, and sends on it one way until it breaks. There is no fault. Up to 8 tries.
Expected: each message is refused, or starts.
Got: in most tries all are accepted, none starts, and the move succeeds. They are counted at the client.
CONTROL=1: another call keeps the hold open for longer, so that the hand-off is redeemed before the cut.
"""
import asyncio
import grano
from rig import *


async def send(nodes: list[Node]) -> str | None:
    alice, bob = nodes[0].account("alice"), nodes[1].account("bob")
    call(alice, "add_payee", "bob", bob)
    accepted = 0
    for _ in range(8):
        async with grano.connect() as me:
            hers = me.open(alice)
            await hers.state()
            slow = asyncio.ensure_future(hers.wait(3000 if CONTROL else 1))
            fetched = asyncio.ensure_future(hers.payee_later("bob", 1500))
            await asyncio.sleep(0.3)
            move = asyncio.ensure_future(asyncio.to_thread(nodes[0].ok, "tenant", "move", "alice", address(2)))
            his = await fetched
            broken = asyncio.ensure_future(grano.broken(his))
            while not broken.done():
                try:
                    grano.oneway(his).deposit(1)
                    accepted += 1
                except (grano.Overloaded, grano.NotDelivered):
                    pass
                await asyncio.sleep(0.001)
            await move
            await asyncio.gather(slow, return_exceptions=True)
        if (has := call(bob, "state")[0]) != accepted:
            return f"the move succeeded, and {accepted - has} of {accepted} accepted messages never started: {broken.result()}"
        nodes[2].ok("tenant", "move", "alice", address(0))
    return None


main(lambda: asyncio.run(send(fleet(3))))
