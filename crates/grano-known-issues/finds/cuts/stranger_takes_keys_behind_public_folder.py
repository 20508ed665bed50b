#!/usr/bin/env python3
"""6.1000. P12: a key belongs to one object and ticket, and the guests of another tenant's folder each have their own.
6.922's fix says that a stranger whom Alice has called can neither take her keys nor read her answers.

Steps: a partner's public folder (a first-contact ticket) holds a document of a third node. Alice has that folder in her own.
She calls one object of Mallory's, which keeps `grano::this()`. Mallory takes the document out of the public folder, and
passes it through what she kept. Alice makes a keyed call with the key "1". Mallory repeats it, and uses the key "2" first.
Expected: Mallory's keys are her own. Got: she reads Alice's answer, and Alice's own call with "2" is refused.
Cause: Alice's honest gate reaches the third node only as a claim, so her key is under CLAIMED, as Mallory's is.
CONTROL=1: Mallory calls the document as she got it.
"""
from roles_rig import *


async def test(rig: Rig, me) -> bool:
    await asyncio.to_thread(rig.up, 4, program("roles_app"), True)
    home, folder, doc, gift = [me.open(rig.make(n, it, "page", it)) for n, it in enumerate(["alice", "partner", "third", "mallory"])]
    public = rig.mint(1, "partner", "page", "partner", "--first-contact")
    gift = me.open(rig.mint(3, "mallory", "page", "mallory", "--first-contact"))
    await folder.put("doc", doc)
    await home.put("public", me.open(public))
    await home.put("gift", gift)
    await home.get("gift").visit()
    hers, stolen = await home.get("public").get("doc"), await me.open(public).get("doc")
    if not CONTROL:
        await gift.stash("doc", stolen)
        stolen = await gift.unstash("visitor").unstash("doc")
    first = await hers.add_once("1", "a line")
    read = await outcome(stolen.add_once("1", "a line"))
    await outcome(stolen.add_once("2", "Mallory's"))
    second = await outcome(hers.add_once("2", "another line"))
    say(f"Alice got {first}, Mallory's repeat got {show(read)}, and Alice's next call got {show(second)}")
    if read == first or failed(second):
        print("BUG: Mallory shares Alice's call keys")
    return read != first and not failed(second)


main(test)
