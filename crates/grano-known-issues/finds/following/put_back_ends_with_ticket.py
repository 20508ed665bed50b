"""Promise: if Alice puts a document back into the folder that handed it out, it is the owner's as before, and outlasts
her revocation (sharing, "What comes back"). Only the stock command is used, and no fault.

Steps: Dave's share links Carol's document, and both are tenants of one node. Alice has a ticket to the share, and takes
the document out. The node is restarted as planned, and her references follow. She links the
document under a new name, and unlinks the old one. Later her ticket is revoked.

Expected: Dave follows the new link. Got: it was saved under Alice's ticket, and is revoked for good. No call failed.
CONTROL=1: the node is not restarted.
"""

import asyncio
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps():
    home, *keepers = rig.ring(3)
    share_ticket = home.make("dave", "share", "files", "--first-contact")
    document_ticket = home.make("carol", "document", "plan")
    alices_ticket = home.mint("dave", "share", "files", "--label", "alice")
    open("alice.ticket", "w").write(alices_ticket)
    async with grano.connect() as dave, grano.connect() as alice:
        await dave.open(share_ticket).link("drafts/plan", await dave.open(document_ticket))
        share = await alice.open(alices_ticket)
        document = await share.follow("drafts/plan")
        await document.append("Ship on Friday.")
        if not rig.CONTROL:
            await to_thread(home.down)
            home.up()
            await to_thread(home.await_ready)
        await share.link("final/plan", document)
        await share.unlink("drafts/plan")

        def read():
            return asyncio.gather(dave.open(share_ticket).follow("final/plan").read(), return_exceptions=True)

        (before,) = await read()
        await to_thread(home.ok, "ticket", "revoke", "dave", "alice.ticket")
        (after,) = await read()
    print(f"Dave reads {before!r} before Alice's revocation, and {after!r} after it")
    return after == "Ship on Friday.\n"


rig.main(steps)
