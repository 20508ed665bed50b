"""Promise: a reference that follows goes on through a hand-back, which drops no one-way message (stopping).

Steps: a node is drained, so a keeper serves Carol. A task of Carol's, which goes on at her home, opens a ticket to her
own diary and sends one-way messages. The node is undrained.

Expected: the reference follows her home. Got: it breaks with "its pass has been used, has expired, is another's, or
has not outlasted a crash", and the messages that had waited are lost.
CONTROL=1: the task is that of Bob, another tenant of the same home.
"""

import asyncio
import json
import os
import rig

rig.with_client()
import grano


async def steps():
    home, *_ = rig.ring(3, rig.program("following_node"))
    ticket = home.make("carol", "diary", "diary")
    desk = home.make("bob" if rig.CONTROL else "carol", "desk", "desk", "--first-contact")
    async with grano.connect() as me:
        await me.open(desk).dictate(ticket, 3000, 5000, "report")
        await asyncio.to_thread(home.ok, "drain")
        while not await me.open(ticket).lines():
            await asyncio.sleep(0.2)
        await asyncio.to_thread(home.ok, "undrain")
        await asyncio.to_thread(rig.until, 40, lambda: os.path.exists("report"), "the task's report")
        task, started = json.load(open("report")), len(await me.open(ticket).lines())
    print(f"{task['accepted']} accepted, {started} started; flush: {task['error'] or 'ok'}")
    return task["accepted"] == started and not task["error"]


rig.main(steps)
