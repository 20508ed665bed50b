#!/usr/bin/env python3
"""6.1001. T11: what comes back to the object that handed it out outlasts its editor's access. 6.926 again, for another
tenant's document. Only the stock command is used, and no fault.

Steps: Dave's share links Erin's document, on another node. Alice holds the share's first-contact ticket through `expires_in`,
and takes the document out. Dave's node restarts as planned (HOW=move: Dave is moved). Both of her references still work.
She links the document under a new name, unlinks the old one, and her time runs out.
Expected: Dave follows the new link, or her call fails. Got: the link is revoked for good, and no call failed.
Cause (by reading): only the share gets a pass, and a new gate for the expiry. The document keeps the old node's note of it.
CONTROL=1: nothing is restarted or moved.
"""
import asyncio, os, time
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps() -> bool:
    home, other, third = rig.ring(3)
    ticket = home.make("dave", "share", "files", "--first-contact")
    document_ticket = third.make("erin", "document", "plan")
    async with grano.connect() as dave, grano.connect() as alice:
        await dave.open(ticket).link("drafts/plan", await dave.open(document_ticket))
        share, end = grano.expires_in(await alice.open(ticket), 12), time.monotonic() + 12
        document = await share.follow("drafts/plan")
        await document.append("Ship on Friday.")
        if os.environ.get("HOW") == "move":
            await to_thread(home.ok, "tenant", "move", "dave", other.address)
        elif not rig.CONTROL:
            await to_thread(home.down)
            home.up()
            await to_thread(home.await_ready)
        await share.link("final/plan", document)
        await share.unlink("drafts/plan")
        read = lambda: asyncio.gather(dave.open(ticket).follow("final/plan").read(), return_exceptions=True)
        (before,) = await read()
        await asyncio.sleep(end + 1 - time.monotonic())
        (after,) = await read()
    print(f"Dave reads {before!r} before Alice's expiry, and {after!r} after it")
    if after != "Ship on Friday.\n":
        print("BUG: Dave's link has ended with Alice's expiry")
    return after == "Ship on Friday.\n"


rig.main(steps)
