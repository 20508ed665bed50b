#!/usr/bin/env python3
"""Promise (O7, O19, X6): each one-way message starts or is counted as lost at its sender. ocapn.md: "A client whose last
messages must count should await a call, or close in good order." The crate's page: after a goodbye "its one-way messages
start", and "if a one-way message is refused, the peer is sent `op:abort`, even after its goodbye".

Steps: an OCapN client with a viewer's ticket sends five one-way `append`s, awaits a call, and closes in good order.
HOW=crash: she is an editor, and sends them to a board on another node, which has just been killed. She then closes.
CONTROL=1 makes her an editor, and kills nothing.

Expected: the lines are there, or the close is not clean, as when a one-way message went to a result that failed.
Got: a clean close, and no line. `Session::run` never looks at `losses` after a goodbye.
"""
import asyncio
from peer import OCAPN, Peer
from rig import *

CRASH = os.environ.get("HOW") == "crash"
LINK = """import asyncio, grano, sys
async def main():
    async with grano.connect() as me:
        await me.open(sys.argv[1]).put("daves", await me.open(sys.argv[2]))
asyncio.run(main())"""


async def write(rig: Rig) -> str | None:
    peer = await Peer.to(0)
    board = await peer.call(await peer.fetch(rig.ticket("bobs")), "get", "daves")
    if CRASH and not CONTROL:
        rig.stop(1, signal.SIGKILL)
    for number in range(5):
        peer.send(board, "append", f"line {number}")
    if not CRASH:
        await peer.call(board, "read")
    peer.frame(8, b"\x03\xe8")
    await asyncio.wait_for(peer.task, 30)
    return peer.ended


def test(rig: Rig) -> bool:
    rig.up(3, app(), OCAPN)
    rig.make(0, "alice", "board", "folder")
    rig.make(1, "dave", "board", "daves")
    assert (done := rig.py(LINK, rig.ticket("folder"), rig.ticket("daves"))).returncode == 0, done.stderr
    rig.admin(0, "ticket", "mint", "alice", "board", "folder", "--out", "bobs.ticket", "--role", "editor" if CONTROL or CRASH else "viewer")
    end = asyncio.run(write(rig))
    time.sleep(12 if CRASH else 1)
    lines = rig.call("daves", "read")
    print(f"The session's end: {end}. The board has {len(lines)} of 5 lines.")
    if is_hidden := end == "closed" and len(lines) < 5:
        print("BUG: the close was clean, and the messages never started")
    return not is_hidden


main(test)
