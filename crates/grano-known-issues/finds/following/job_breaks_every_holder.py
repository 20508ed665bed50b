"""Promise: a reference that follows goes on through a drain, its messages start once and in order, and a call that is
cut short fails as `Interrupted`. A move drops no one-way message (stopping).

Steps: Bob calls an async method of Carol's diary that saves its progress after each short step, and outlasts the hold.
Carol's node is drained. Alice, another client, sends one-way messages to the diary meanwhile.

Expected: Bob's call is `Interrupted`, and Alice notices nothing. Got: a step just after the cut cannot be saved, which
unloads the object. Every holder's reference breaks, and all that Alice sent during the hold is lost.
CONTROL=1: Bob's call is as long, but saves nothing.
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
        calls = [his.ponder(10_000) if rig.CONTROL else his.job(10_000, 0)]
        await asyncio.sleep(0.1)
        moving, accepted = asyncio.create_task(asyncio.to_thread(home.ok, "drain")), 0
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
