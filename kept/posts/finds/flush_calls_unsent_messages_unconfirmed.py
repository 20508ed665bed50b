#!/usr/bin/env python3
"""4.1170. O17, stopping.md: "After a planned stop, lost messages are `not_started`, unless a facet had forwarded them or a
method was blocking its thread." It is the E3 that `LOAD=accounts operated/run.py wild 9705` shows.

Steps: Alice's lone node is stopped with SIGTERM. Bob opens her ticket, sends one way, flushes, and sends 200 more.
A task on another thread awaits the flush. 200 times at once.
Expected: each flush fails, and counts no message as unconfirmed, since none has left Bob's node.
Got: some call most of them unconfirmed, since the flush fails before the messages behind it have been counted.
CONTROL=1 flushes after all 201.
"""
import asyncio
import grano
from rig import *


async def probe(bob: str, alice: str) -> list[list[int]]:
    async with grano.connect() as me:
        his = me.open(bob)
        return await asyncio.gather(*[his.probe(alice, *((201, 0) if CONTROL else (1, 200))) for _ in range(200)])


def test() -> str | None:
    hers, his = Node(), Node()
    alice, bob = hers.account("alice"), his.account("bob")
    hers.down()
    counts = asyncio.run(probe(bob, alice))
    vague = [it for it in counts if it[1]]
    return f"no message has left, and {len(vague)} of 200 flushes say (not started, unconfirmed): {vague[:5]}" if vague else None


main(test)
