#!/usr/bin/env python3
"""4.1173. M4 and M9, stopping.md: a move first finishes the one-way messages that have been accepted.

Steps: Alice and Bob are tenants of one node. A client holds Bob's account through Alice's ticket. While a call of 2 s keeps
her move holding, he hands it to Carol on another node every 10 ms, and she sends one message on it. There is no fault.
Expected: each message is refused, or starts.
Got: all 150 are accepted, about 50 never start, and the move succeeds. They are counted at Carol.
CONTROL=1 hands on Alice's own account. Those certificates are marked as shut.
"""
import asyncio
import grano
from rig import *


async def send(nodes: list[Node]) -> str | None:
    alice, bob, carol = nodes[0].account("alice"), nodes[0].account("bob"), nodes[2].account("carol")
    call(alice, "add_payee", "bob", bob)
    async with grano.connect() as me:
        hers, visitor = me.open(alice), me.open(carol)
        handed = hers if CONTROL else await hers.payee("bob")
        await asyncio.gather(handed.state(), visitor.state())
        slow = asyncio.ensure_future(hers.wait(2000))
        await asyncio.sleep(0.3)
        move = asyncio.ensure_future(asyncio.to_thread(nodes[0].ok, "tenant", "move", "alice", address(1)))
        broken, visits = asyncio.ensure_future(grano.broken(handed)), []
        while not broken.done():
            visits.append(asyncio.ensure_future(visitor.visit(handed, 0)))
            await asyncio.sleep(0.01)
        accepted = sum(is_accepted for is_accepted, _ in await asyncio.gather(*visits))
        await asyncio.gather(slow, return_exceptions=True)
        await move
    lost = accepted - call(alice if CONTROL else bob, "state")[0]
    return f"the move succeeded, and {lost} of {accepted} accepted messages never started" if lost else None


main(lambda: asyncio.run(send(fleet(3))))
