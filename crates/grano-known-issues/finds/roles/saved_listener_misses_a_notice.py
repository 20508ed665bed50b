"""P1: a saved reference outlasts restarts. `SavedRef::get` is "opened again if the last one is known to have broken".

Alice reaches Dave's board through Carol's folder, and subscribes. The board saves her listener, and uses it once. Carol's
node has a planned restart, and is ready again. Eight seconds later the board tells the listener of two documents.
Expected: both arrive. Every node has been up for 8 s, and neither the board's nor the listener's ever went down.
Got: the first fails as "not delivered", and the second arrives.
CONTROL=1: the board has not used the listener before the restart.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 3, program("roles_app"), True)
    folder, board, ear = (
        me.open(rig.make(*it))
        for it in ((0, "carol", "page", "folder"), (1, "dave", "page", "board"), (2, "alice", "page", "ear"))
    )
    await folder.put("board", board)
    await board.put("doc", me.open(rig.make(1, "dave", "page", "doc")))
    await folder.get("board").lend("ear", ear)
    if not CONTROL:
        await board.announce("ear", "doc")
    await asyncio.to_thread(rig.restart, 0)
    await asyncio.sleep(8)
    told = [await outcome(board.announce("ear", "doc")) for _ in range(2)]
    say([show(it) for it in told])
    return not any(map(failed, told))


main(test)
