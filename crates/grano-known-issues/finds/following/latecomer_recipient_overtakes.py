"""Promise: if you write and then share, the recipient sees your write, unless your own reference breaks first
(concepts; guarantees, 2). It uses only the stock command, and no fault.

Steps: a node is being drained, and waits for a slow upload. Carol is moved to it meanwhile. Alice then appends to
Carol's documents, and hands each to Bob's bot on another node, which reads it. The drain goes on, and they follow.

Expected: the bot counts Alice's line each time. Got: it reads some documents before her line is there. Every call succeeds.
CONTROL=1: Carol comes just before the drain.
"""

import asyncio
import time
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps():
    home, other, third = rig.ring(3)
    count = 40
    open("list", "w").writelines(f"carol/document/d{n}\n" for n in range(count))
    other.ok("tenant", "import", "list", "--out", "tickets")
    tickets = [word for word in open("tickets").read().split() if word.startswith("grano1")]
    bot_ticket, share_ticket = (
        third.make("bob", "bot", "bot", "--first-contact"),
        home.make("dave", "share", "files"),
    )

    def arrive():
        return other.ok("tenant", "move", "carol", home.address)

    async def chunks(count):
        for _ in range(count):
            yield b"x" * 1000
            await asyncio.sleep(0.1)

    async with grano.connect() as alice, grano.connect() as dave:
        if rig.CONTROL:
            await to_thread(arrive)
        bot, share = await alice.open(bot_ticket), await dave.open(share_ticket)
        grano.oneway(share).upload("slow", dave.stream(chunks(35)))
        # A call that is still under way then makes the hold last a second.
        uploading = share.upload("slower", dave.stream(chunks(45)))
        await asyncio.sleep(0.2)
        draining = asyncio.create_task(to_thread(home.ok, "drain"))
        await asyncio.sleep(0.5)
        if not rig.CONTROL:
            await to_thread(arrive)
        documents, pairs = [await alice.open(it) for it in tickets], []
        while not draining.done():
            turn, document = divmod(len(pairs), count)
            # Each earlier round has left two lines in it.
            # While she waits, Alice does other work in steps of 0.1 s. Without that she wins the race two times in three.
            while turn and not (await asyncio.wait([pairs[-count][2]], timeout=0.002))[0]:
                time.sleep(0.1)
            pairs.append(
                (
                    turn,
                    documents[document].append("Ship it."),
                    asyncio.ensure_future(bot.review(documents[document])),
                )
            )
            await asyncio.sleep(0.005)
        await draining, await uploading
        missed = failed = 0
        for turn, appended, reviewed in pairs:
            try:
                line, verdict = await appended, await reviewed
            except grano.Error:
                failed += 1
                continue
            if int(verdict.split("lines ")[1].split(",")[0]) <= 2 * turn:
                missed += 1
                example = (
                    f"Alice's line became number {line}, and the bot said {verdict!r} in round {turn + 1}"
                )
    print(
        f"{len(pairs)} shares, {failed} failed, {missed} missed the write before them",
        f"({example})" if missed else "",
    )
    return not missed


rig.main(steps)
