#!/usr/bin/env python3
"""4.1171. M4 and M9, stopping.md: a move first finishes the one-way messages that have been accepted, and "holders then stop
sending new ones, which fail as `Overloaded`".

Steps: Alice and Bob are tenants of one node. A client's call to Alice returns Bob's account while her move is holding, which
a call of 3 s keeps it doing. The client awaits that reference, and sends on it one way until it breaks. There is no fault.
Expected: each message is refused, or starts.
Got: about 1,000 are accepted over 2 s, none starts, and the move succeeds. They are counted at the client.
CONTROL=1: the client already holds another reference to Bob's account, so it has a session with him, and hears the Shut.
"""
import asyncio
import grano
from rig import *


async def send(nodes: list[Node]) -> str | None:
    alice, bob = nodes[0].account("alice"), nodes[0].account("bob")
    call(alice, "add_payee", "bob", bob)
    accepted = 0
    for _ in range(1):
        async with grano.connect() as me:
            hers = me.open(alice)
            await hers.state()
            if CONTROL:
                own = me.open(bob)
                await own.state()
            slow = asyncio.ensure_future(hers.wait(3000))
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
