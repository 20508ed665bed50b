"""Promise: a stop or a move first finishes the one-way messages that it has accepted, except those that come too late:
on a promise, at a facet, or an OCapN peer's. If it cannot, a move gives up and loses nothing (guarantees, 2; stopping).

Steps: Bob has 6 s of calls queued at Carol's diary, whose references follow. Carol is moved. Alice, another client,
begins to send one-way messages on her settled reference a second later.

Expected: each is refused, or starts. Got: all are accepted for 3 s, and none ever starts. The move succeeds.
CONTROL=1: Bob has 3 s of calls.
"""

import asyncio
import rig

rig.with_client()
import grano


async def steps():
    home, other, _ = rig.ring(3, rig.program("following_node"))
    ticket = home.make("carol", "diary", "diary")
    async with grano.connect() as alice, grano.connect() as bob:
        hers, his = await alice.open(ticket), await bob.open(ticket)
        calls = [his.compute(100) for _ in range(30 if rig.CONTROL else 60)]
        await asyncio.sleep(0.1)
        moving, accepted = (
            asyncio.create_task(asyncio.to_thread(home.ok, "tenant", "move", "carol", other.address)),
            0,
        )
        await asyncio.sleep(1)
        while not moving.done():
            try:
                grano.oneway(hers).write(str(accepted))
                accepted += 1
            except grano.Error:
                pass
            await asyncio.sleep(0.01)
        print(await moving)
        flush, *answers = await asyncio.gather(grano.flush(hers), *calls, return_exceptions=True)
        started = len(await alice.open(ticket).lines())
    print(f"Bob's calls: {set(map(repr, answers))}")
    print(f"Alice: {accepted} accepted, {started} started; flush: {flush or 'ok'}")
    return accepted == started and not flush


rig.main(steps)
