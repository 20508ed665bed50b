"""Promise: a reference's recipient never overtakes its giver's earlier messages, unless hers breaks first
(guarantees, 2), and messages that follow a move start in order (stopping).

Steps: Carol's diary and Bob's desk are on one node, and Carol is moved to another. Alice, a client, hears nothing from
that node for 3 s, which breaks nothing. During the move's hold she writes in the diary, and then hands it to the desk,
which is busy for a moment. The desk then writes in the diary too.

Expected: Alice's line, then Bob's. Got: Bob's line first, and his read lacks hers. Every call succeeds.
CONTROL=1: the desk is not busy.
"""

import asyncio
import rig

rig.with_client()
import grano


async def steps():
    home, other, _ = rig.ring(3, rig.program("following_node"))
    diary_ticket, desk_ticket = (
        home.make("carol", "diary", "diary"),
        home.make("bob", "desk", "desk", "--first-contact"),
    )
    async with grano.connect() as alice:
        diary, desk = await alice.open(diary_ticket), await alice.open(desk_ticket)
        # A running call makes the hold last until 1.8 s from now, so that it is easy to hit.
        pondering, working = diary.ponder(1800), desk.work(0 if rig.CONTROL else 2300)
        await asyncio.sleep(0.1)
        rig.filter_input(
            f"udp sport {home.port} udp dport {{ {rig.own_udp_ports()} }} drop", f"tcp sport {home.port} drop"
        )
        moving = asyncio.create_task(asyncio.to_thread(home.ok, "tenant", "move", "carol", other.address))
        await asyncio.sleep(1.2)
        writing = diary.write("alice")
        signing = desk.sign(diary, "bob")
        await asyncio.sleep(1.8)
        rig.nft("delete table inet t")
        for it in (pondering, working, writing, moving):
            await it
        bob_saw, lines = await signing, await diary.lines()
    print(f"Bob saw {bob_saw}, and the diary has {lines}")
    return lines == ["alice", "bob"]


rig.main(steps)
