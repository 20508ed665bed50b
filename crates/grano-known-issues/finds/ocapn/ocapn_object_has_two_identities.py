#!/usr/bin/env python3
"""Promise (X7, A4; ocapn.md): "grano's own objects keep their authority, order, identity and revocation", and an identity
is the same by every route. A foreign peer has only the export's position to compare, which is Endo's `===`.

Steps: a folder and its subfolder both hold one document. With ONE ticket, an OCapN client takes it from each.
CONTROL=1 uses a first-contact ticket.

Expected: one object. Got: two, although both have exactly the same gate. `Cap::has_same_path` also compares `past`.
"""
import asyncio
from peer import OCAPN, Peer, theirs
from rig import *


async def positions(rig: Rig) -> list[int]:
    owner = await Peer.to(0)
    folder, sub, doc = [await owner.fetch(rig.ticket(it)) for it in ("folder", "sub", "doc")]
    for place, name, item in (folder, "sub", sub), (folder, "doc", doc), (sub, "doc", doc):
        await owner.call(place, "put", name, theirs(item))
    peer = await Peer.to(0)
    root = await peer.fetch(rig.ticket("bobs"))
    return [(await peer.call(it, "get", "doc")).fields[0] for it in (root, await peer.call(root, "get", "sub"))]


def test(rig: Rig) -> bool:
    rig.up(1, app(), OCAPN)
    for name in "folder", "sub", "doc":
        rig.make(0, "carol", "board", name, "--first-contact")
    rig.admin(0, "ticket", "mint", "carol", "board", "folder", "--out", "bobs.ticket", *["--first-contact"] * CONTROL)
    one, other = asyncio.run(positions(rig))
    if one != other:
        print(f"BUG: through one ticket, one document came as the objects {one} and {other}")
    return one == other


main(test)
