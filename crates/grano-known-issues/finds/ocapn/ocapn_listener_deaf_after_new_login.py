#!/usr/bin/env python3
"""Promise (X9; ocapn.md): "when an object that a foreign peer relies on breaks or moves, grano aborts the session".

Steps: Alice's folder holds Dave's board, which is on another node. Over OCapN she logs in, takes the board out, and gives
it a listener. Before that login ends she makes a second, and subscribes the same listener through that. The first login
is revoked (HOW=expiry: it expires). Notices still come. Dave's node is then restarted, so its listeners are gone.
CONTROL=1 subscribes through the second login only after the first has ended.

Expected: the session is aborted, so that she subscribes again. Got: it stays open, and she never hears another notice.
"""
import asyncio
from peer import OCAPN, Peer
from rig import *

EXPIRY = os.environ.get("HOW") == "expiry"


async def listen(rig: Rig) -> bool:
    aside, heard = asyncio.to_thread, []
    account = json.loads(rig.admin(0, "--json", "ticket", "mint", "alice", "board", "folder", "--label", "alice").stdout)["grant"]
    for name, life in ("monday", "5s" if EXPIRY else "1h"), ("tuesday", "1h"):
        rig.admin(0, "ticket", "login", "alice", account, "--expires-in", life, "--out", f"{name}.ticket")
    peer = await Peer.to(0)
    listener = peer.offer(lambda *note: heard.append(note))

    async def subscribe(login: str) -> None:
        await peer.call(await peer.call(await peer.fetch(rig.ticket(login)), "get", "daves"), "watch", listener)

    await subscribe("monday")
    if not CONTROL:
        await subscribe("tuesday")
    await (asyncio.sleep(6) if EXPIRY else aside(rig.admin, 0, "ticket", "revoke", "alice", "monday.ticket"))
    await asyncio.sleep(1)
    if CONTROL:
        await subscribe("tuesday")
    await aside(rig.call, "daves", "announce", 1, 0)
    await asyncio.sleep(1)
    assert len(heard) == 1 and not peer.ended, (heard, peer.ended)
    await aside(lambda: (rig.stop(1), rig.start(1), rig.ready(1)))
    await aside(until, lambda: peer.ended, 35)
    sent = await aside(rig.call, "daves", "announce", 1, 0)
    print(f"After the restart the board has {sent} listeners. The session's end: {peer.ended}")
    if not peer.ended:
        print("BUG: 35 s after the restart the session is open, and its listener is deaf")
    return bool(peer.ended)


def test(rig: Rig) -> bool:
    rig.up(3, app(), OCAPN)
    rig.make(0, "alice", "board", "folder")
    rig.make(1, "dave", "board", "daves")
    keeper = """import asyncio, grano, sys
async def main():
    async with grano.connect() as me:
        await me.open(sys.argv[1]).put("daves", await me.open(sys.argv[2]))
asyncio.run(main())"""
    assert (done := rig.py(keeper, rig.ticket("folder"), rig.ticket("daves"))).returncode == 0, done.stderr
    return asyncio.run(listen(rig))


main(test)
