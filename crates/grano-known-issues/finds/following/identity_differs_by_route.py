"""Promise: an `Identity` is the same by every route (concepts, Identity). Only the stock command is used, and nothing
moves or fails.

Steps: Dave's share, on another node, links Carol's document. A client opens the document by its ticket, and also
follows Dave's link. She holds both at once, and sees through one what she writes through the other.

Expected: one identity. Got: two, so a set of documents has it twice, and removing by one route misses the other.
CONTROL=1: the object is a bot, whose references do not follow moves.
"""

import rig

rig.with_client()
import grano


async def steps():
    carols, daves, _ = rig.ring(3)
    ticket, share = (
        carols.make("carol", "bot" if rig.CONTROL else "document", "it"),
        daves.make("dave", "share", "files"),
    )
    async with grano.connect() as me:
        direct = await me.open(ticket)
        await me.open(share).link("it", direct)
        linked = await me.open(share).follow("it")
        if not rig.CONTROL:
            await direct.append("One document.")
            assert await linked.read() == "One document.\n"
        identities = [await grano.identity(it) for it in (direct, linked)]
    print(*identities, sep="\n")
    return identities[0] == identities[1]


rig.main(steps)
