#!/usr/bin/env python3
"""4.1002. O11: an `async fn(&mut self)` runs alone, so no other call sees it half done. The cut's note says that it ends no
method of an object that stays in service, "where a method that was dropped would leave half a change".

Steps: a program makes a till of a restorable type, keeps its reference, and gives out a ticket by `mint_for`. A transfer
between the two drawers takes 7 s. The node is drained. The program goes on reading its till.
Expected: the drawers add up to 100, or its reference breaks. Got: [70, 0], for as long as the tenant is away.
Cause: `Turn::lifetime` goes by the lasting name, which `Maker::Program`'s objects have too, and `drop_restored` spares them.
CONTROL=1: no drain.
"""
import asyncio
from asyncio import to_thread
from pathlib import Path
import rig

rig.with_client()
import grano


async def steps() -> bool:
    home, *_ = rig.ring(3, rig.program("cut_app"))
    desk = home.make("carol", "desk", "d")
    async with grano.connect() as alice:
        call = (await alice.open(await alice.open(desk).open_till())).transfer(30, 7000)
        await asyncio.sleep(.3)
        if not rig.CONTROL:
            await to_thread(home.ok, "drain")
        print("Alice got", await asyncio.gather(call, return_exceptions=True))
        await asyncio.sleep(6)
    seen = Path("till").read_text()
    print("The program reads", seen)
    if seen == "Ok([70, 0])":
        print("BUG: the till is in service with half a transfer")
    return seen != "Ok([70, 0])"


rig.main(steps)
