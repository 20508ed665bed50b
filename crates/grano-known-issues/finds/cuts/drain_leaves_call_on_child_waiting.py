#!/usr/bin/env python3
"""4.1003. 4.927 again (M5, O6; stopping.md): a move cuts running methods short, and a break fails a reference's calls.

Steps: a saved diary hands out a plain object (`Ref::new`), such as a subscription, whose async method waits. A client calls
that, and the node is drained. Expected: the call fails as its reference breaks.
Got: `broken` completes, and the call has no answer 30 s later, even after `undrain`.
Cause: only methods of objects with a lasting name listen for their term's end. Others' callers are told nothing.
CONTROL=1: `tenant move` in place of the drain.
"""
import asyncio
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps() -> bool:
    home, other, _ = rig.ring(3, rig.program("cut_app"))
    ticket = home.make("carol", "diary", "d")
    async with grano.connect() as alice:
        poller = await alice.open(ticket).poller()
        call = asyncio.ensure_future(poller.wait())
        await asyncio.sleep(.3)
        await to_thread(home.ok, *(["tenant", "move", "carol", other.address] if rig.CONTROL else ["drain"]))
        print("The reference:", repr(await asyncio.wait_for(grano.broken(poller), 15)))
        await to_thread(home.run, "undrain")
        await asyncio.wait([call], timeout=30)
        if not call.done():
            print("BUG: the reference has broken, and its call is never answered")
        else:
            print("The call:", repr(call.exception()))
        return call.done()


rig.main(steps)
