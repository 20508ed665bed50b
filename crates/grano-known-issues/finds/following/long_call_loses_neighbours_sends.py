"""Promise: a stop or a move first finishes the one-way messages that it has accepted, except those that come too late:
on a promise, at a facet, or an OCapN peer's (guarantees, 2; stopping).

Steps: Bob, a tenant on Carol's node, sends one-way messages on a settled reference to her diary, whose references
follow. An unrelated client has a call to another object of Carol's that takes 7 s, as an upload would. Carol is moved.

Expected: each message that was accepted starts. Got: all that Bob sent during the hold, 4 s of them, are accepted and
then lost. The move succeeds. A holder on any other node loses none.
SAVED=1: Bob sends on a saved reference. CONTROL=1: the call takes 3 s.
"""

import asyncio
import json
import os
import rig

rig.with_client()
import grano


async def steps():
    home, other, _ = rig.ring(3, rig.program("following_node"))
    desk, ticket = home.make("bob", "desk", "desk", "--first-contact"), home.make("carol", "diary", "diary")
    async with grano.connect() as me:
        unrelated = await me.open(home.make("carol", "diary", "unrelated"))
        await me.open(desk).dictate(ticket, 0, 7000, "report", os.environ.get("SAVED") == "1")
        await asyncio.sleep(0.5)
        pondering = unrelated.ponder(3000 if rig.CONTROL else 7000)
        print(await asyncio.to_thread(home.ok, "tenant", "move", "carol", other.address))
        await asyncio.gather(pondering, return_exceptions=True)
        await asyncio.to_thread(rig.until, 30, lambda: os.path.exists("report"), "Bob's report")
        bob, started = json.load(open("report")), len(await me.open(ticket).lines())
    print(f"{bob['accepted']} accepted, {started} started; flush: {bob['error'] or 'ok'}")
    return bob["accepted"] == started


rig.main(steps)
