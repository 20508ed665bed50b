"""Promise: if Alice puts a document back into the folder that handed it out, it is Carol's as before, and outlasts
Alice's access (sharing, "What comes back"). A reference that follows a move is the same reference. Only the stock
command is used, and no fault.

Steps: Carol's share links her document. Alice holds the share through `expires_in`, and takes the document out. The
node is restarted as planned (HOW=move: Carol is moved). Alice links the document under a new name, unlinks the old
one, and her time runs out.

Expected: Carol follows the new link. Got: it was saved under Alice's expiry, and is now revoked for good. No call failed.
CONTROL=1: nothing is restarted or moved.
"""

import asyncio
import os
import time
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps():
    home, other, _ = rig.ring(3)
    share_ticket = home.make("carol", "share", "files", "--first-contact")
    document_ticket = home.make("carol", "document", "plan", "--first-contact")
    alices_ticket = home.mint("carol", "share", "files", "--label", "alice")
    async with grano.connect() as carol, grano.connect() as alice:
        await carol.open(share_ticket).link("drafts/plan", await carol.open(document_ticket))
        share, end = grano.expires_in(await alice.open(alices_ticket), 12), time.monotonic() + 12
        document = await share.follow("drafts/plan")
        await document.append("Ship on Friday.")
        if os.environ.get("HOW") == "move":
            await to_thread(home.ok, "tenant", "move", "carol", other.address)
        elif not rig.CONTROL:
            await to_thread(home.down)
            home.up()
            await to_thread(home.await_ready)
        await share.link("final/plan", document)
        await share.unlink("drafts/plan")

        def read():
            return asyncio.gather(
                carol.open(share_ticket).follow("final/plan").read(), return_exceptions=True
            )

        (before,) = await read()
        await asyncio.sleep(end + 1 - time.monotonic())
        (after,) = await read()
    print(f"Carol reads {before!r} before Alice's expiry, and {after!r} after it")
    return after == "Ship on Friday.\n"


rig.main(steps)
