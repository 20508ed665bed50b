"""6.1190. T11 and P1: a document that is put back into the folder that handed it out is Carol's as before (as 6.925).

Steps: stock command, no fault. Carol's share links her document. Alice has a ticket to the share, takes the document
out, and bookmarks it in her own share. Later she follows her bookmark, links it into Carol's share under a new name, and
unlinks the old one. Carol revokes Alice.
Expected: Carol follows the new link, or Alice's `link` is refused. Got: no call failed, and Carol's link is revoked for good.
Cause: a saved reference keeps its gates but not its `Past`, so the folder does not know its own document, nor is it borrowed.
CONTROL=1: Alice puts back the reference that she took out, and not her bookmark's.
"""

from rig import *


async def test(rig: Rig, me: grano.Client) -> bool:
    await asyncio.to_thread(rig.up, 2, None, True)
    share, document = rig.make(0, "carol", "share", "files"), rig.make(0, "carol", "document", "plan")
    carols = me.open(rig.mint(0, "carol", "share", "files", "--first-contact"))
    await carols.link("drafts/plan", me.open(document))
    await me.open(document).append("Ship on Friday.")
    rig.make(1, "alice", "share", "home")
    async with grano.connect() as alice:
        hers, home = await alice.open(share), alice.open(rig.mint(1, "alice", "share", "home", "--first-contact"))
        taken = await hers.follow("drafts/plan")
        await home.link("bookmark", taken)
        if failed(await outcome(hers.link("final/plan", taken if CONTROL else await home.follow("bookmark")))):
            return True
        await hers.unlink("drafts/plan")
    before = await outcome(carols.follow("final/plan").read())
    (rig.dir / "alice.ticket").write_text(share)
    rig.admin(0, "ticket", "revoke", "carol", "alice.ticket")
    after = await outcome(carols.follow("final/plan").read())
    say(f"Carol reads {show(before)} before Alice is revoked, and {show(after)} after")
    if failed(after):
        print("BUG: Carol's own document, put back into her folder, ended with Alice's ticket")
    return not failed(after)


main(test)
