"""Promise: a reference that follows goes on through a drain and a hand-back. It breaks if its holder "finds no serving
node for 15 s" (stopping).

Steps: Alice holds 14,000 idle references to objects that take a second to load. Their node is drained, and undrained
33 s later. She shows 256 passes at a time, so some are still waiting for their turn. (50,000 saved objects at a round
trip of 200 ms take as long.) There is no fault, and a node is serving at all times but for a moment.

Expected: all of them work afterwards. Got: those whose passes were being shown at the hand-back are broken.
CONTROL=1: the node is undrained after 20 s, when even more are waiting.
"""

import asyncio
import collections
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps():
    home, *_ = rig.ring(3, rig.program("following_node"))
    home.ok("tenant", "add", "carol")
    async with grano.connect() as alice:
        first, cards = await alice.open(home.mint("carol", "card", "first", "--first-contact")), []
        for start in range(0, 14_000, 2000):
            cards += await asyncio.gather(*[first.another(str(n)) for n in range(start, start + 2000)])
        await to_thread(home.ok, "drain")
        await asyncio.sleep(20 if rig.CONTROL else 33)
        await to_thread(home.ok, "undrain")
        await to_thread(home.await_ready)
        await asyncio.sleep(2)
        outcomes = collections.Counter()
        for start in range(0, len(cards), 2000):
            answers = await asyncio.gather(
                *[it.look() for it in cards[start : start + 2000]], return_exceptions=True
            )
            outcomes.update(repr(it) if it else "works" for it in answers)
    print(dict(outcomes))
    return outcomes["works"] == len(cards)


rig.main(steps)
