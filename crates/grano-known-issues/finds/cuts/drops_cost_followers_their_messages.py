#!/usr/bin/env python3
"""4.1001. M15, M9: a reference that follows goes on through a stop with no break, and loses no accepted message.

Steps: a tenant has 60 restored objects in use, and each `Drop` takes 0.2 s to write back. Bob sends one-way messages to a
saved diary (NEIGHBOUR=1: another tenant's). The node gets SIGTERM, with both keepers up.
Expected: all lines arrive. Got: after 10 s Bob's reference breaks, and all that it accepted meanwhile is lost.
Cause: `send_off` now runs `drop_restored` first, one object after another for up to 25 s, and the stop does not wait so long.
CONTROL=1: `Drop` takes no time.
"""
import asyncio, os
from asyncio import to_thread
from pathlib import Path
import rig

rig.with_client()
import grano


async def steps() -> bool:
    home, *_ = rig.ring(3, rig.program("cut_app"))
    ticket = home.make("dan" if os.environ.get("NEIGHBOUR") else "carol", "diary", "d")
    home.run("tenant", "add", "carol")
    tickets = [home.mint("carol", "account", f"a{n}") for n in range(60)]
    async with grano.connect() as alice, grano.connect() as bob:
        held = [await alice.open(it) for it in tickets]
        diary, sent = await bob.open(ticket), 0
        await diary.lines()
        Path("drop_ms").write_text("0" if rig.CONTROL else "200")
        stopping = asyncio.create_task(to_thread(home.down))
        try:
            while not stopping.done():
                grano.oneway(diary).write(str(sent))
                sent += 1
                await asyncio.sleep(.01)
            await grano.flush(diary)
        except grano.Error as error:
            print("Bob:", repr(error))
        await stopping
        got = len(await bob.open(ticket).lines())
    print(f"{sent} were accepted, and {got} arrived.", *home.log().splitlines()[-5:], sep="\n")
    if got != sent:
        print("BUG: a planned stop has lost a follower's messages")
    return got == sent


rig.main(steps)
