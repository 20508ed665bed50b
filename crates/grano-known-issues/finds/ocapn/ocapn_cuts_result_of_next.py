#!/usr/bin/env python3
"""Promise (X4; ocapn.md): "A value that OCapN cannot carry fails that one call". A value comes back as it went in, or is
refused (guarantees: 5).

Steps: a saved object, which is no stream, has a method `next() -> Vec<String>` that gives three lines at a time. The
second of nine lines starts with U+FEFF, as text pasted from a file does. An OCapN client calls `next` three times.
CONTROL=1 calls the same code under the name `more`.

Expected: the first call fails, and the others give their pages. Got: the first SUCCEEDS with one line of its three.
Every later `next` runs, and fails though its result could be sent.
"""
import asyncio
from peer import OCAPN, Broken, Peer
from rig import *

LINES = ["a", "\ufeffb", *"cdefghi"]


async def pages(ticket: str) -> list[list[str] | str]:
    peer = await Peer.to(0)
    board = await peer.fetch(ticket)
    for line in LINES:
        await peer.call(board, "append", line)
    got = []
    for _ in range(3):
        try:
            got.append(await peer.call(board, "more" if CONTROL else "next"))
        except Broken as error:
            got.append(f"failed: {error}")
    return got


def test(rig: Rig) -> bool:
    rig.up(1, app(), OCAPN)
    rig.make(0, "carol", "board", "board")
    got = asyncio.run(pages(rig.ticket("board")))
    print(*got, sep="\n")
    if held := isinstance(got[0], str) and got[1:] == [LINES[3:6], LINES[6:]]:
        return held
    print(f"BUG: the method returned {LINES[:3]}, and its caller got {got[0]}")
    return False


main(test)
