"""Promise: a reference that follows goes on through a move, which drops no one-way message (stopping). Only the
stock command is used.

Steps: Alice, whose link carries 1 MB a second, is getting a file of 6 MB from Carol's share. She also appends to
Carol's document, one way. Carol is moved to another node.

Expected: her references follow, and each accepted line arrives. Got: the move waits 1 s for the reply to leave, and
then goes on without giving her any pass. All her references to Carol's objects break, and that second's lines are lost.
CONTROL=1: the file has 6 kB.
"""

import asyncio
import os
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps():
    home, other, _ = rig.ring(3)
    share_ticket, ticket = home.make("carol", "share", "files"), home.make("carol", "document", "plan")
    async with grano.connect() as alice:
        share, document = await alice.open(share_ticket), await alice.open(ticket)
        await share.put("photo", os.urandom(6_000 if rig.CONTROL else 6_000_000))
        rig.filter_input(
            f"udp dport {{ {rig.own_udp_ports()} }} limit rate over 1 mbytes/second burst 200 kbytes drop"
        )
        getting = share.get("photo")
        await asyncio.sleep(0.3)
        moving, accepted = (
            asyncio.create_task(to_thread(home.ok, "tenant", "move", "carol", other.address)),
            0,
        )
        while not moving.done():
            try:
                grano.oneway(document).append(str(accepted))
                accepted += 1
            except grano.Error:
                pass
            await asyncio.sleep(0.01)
        await moving
        got, flush = await asyncio.gather(getting, grano.flush(document), return_exceptions=True)
        arrived = len((await alice.open(ticket).read()).splitlines())
    print(f"the file: {len(got) if isinstance(got, bytes) else repr(got)}")
    print(f"{accepted} accepted, {arrived} arrived; flush: {flush or 'ok'}")
    return accepted == arrived and not flush


rig.main(steps)
