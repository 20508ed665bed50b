"""6.1191. T11, and 6.1001's fix: after a move, a document that is put back is restored, or the call fails.

Steps: stock command, no fault. Carol's share links Dave's document, which is on another node. Alice has the share by a
first-contact ticket, with `expires_in`, and takes the document out. Carol is moved to Dave's node. Alice links the document
under a new name, unlinks the old one, and her time runs out.
Expected: Carol follows the new link, or `link` fails. Got: no call failed, and the link ended with Alice's expiry.
Cause: the document is now local, with `Place::Elsewhere` as its past. `Membrane::comeback` knows only `Place::Here` for a
local one, so `Past::Recorded(_) => return None` takes it for a stranger's, and it keeps the expiry.
CONTROL=1: Carol is moved to the third node.
"""

from rig import *


async def test(rig: Rig, me: grano.Client) -> bool:
    await asyncio.to_thread(rig.up, 3)
    rig.make(0, "carol", "share", "files")
    document = me.open(rig.make(1, "dave", "document", "plan"))
    await document.append("Ship on Friday.")
    carols, alices = [rig.mint(0, "carol", "share", "files", "--first-contact") for _ in range(2)]
    await me.open(carols).link("drafts/plan", document)
    async with grano.connect() as alice:
        share, end = grano.expires_in(await alice.open(alices), 15), time.monotonic() + 15
        taken = await share.follow("drafts/plan")
        await taken.read()
        await asyncio.to_thread(rig.admin, 0, "tenant", "move", "carol", rig.address(2 if CONTROL else 1))
        if failed(result := await outcome(share.link("final/plan", taken))):
            say("the link is refused:", show(result))
            return True
        await share.unlink("drafts/plan")
    before = await outcome(me.open(carols).follow("final/plan").read())
    assert not failed(before), before
    await asyncio.sleep(end + 1 - time.monotonic())
    after = await outcome(me.open(carols).follow("final/plan").read())
    say(f"Carol reads {show(before)} before Alice's expiry, and {show(after)} after it")
    if failed(after):
        print("BUG: the document that Alice put back ended with her expiry")
    return not failed(after)


main(test)
