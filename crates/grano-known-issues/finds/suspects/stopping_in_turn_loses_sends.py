"""4.241. guarantees.md, 2: "A stop or a move first finishes what it has accepted". stopping.md says to signal all nodes within
half a second, but not what happens otherwise.

A client sends a stock document 50 lines a second, one way. Its three nodes get SIGTERM, each once the last has exited
(or GAP seconds apart). They are started again.

Expected: the document has every line that was accepted.
Got: it lacks the last ones (which are counted).
CONTROL=1 signals all at once.
"""

from rig import *

with_client()
import grano

GAP = "0" if CONTROL else os.environ.get("GAP", "turn")


async def test():
    nodes = ring(3)
    ticket, me = nodes[0].make("carol", "document", "plan"), await grano.connect()
    doc, accepted = await me.open(ticket), 0

    def stop():
        time.sleep(1)
        for node in [nodes[int(it)] for it in os.environ.get("ORDER", "012")]:
            node.process.terminate()
            node.process.wait(100) if GAP == "turn" else time.sleep(float(GAP))
        return [node.process.wait(100) for node in nodes]

    stopping, broken = asyncio.create_task(asyncio.to_thread(stop)), asyncio.ensure_future(grano.broken(doc))
    while not broken.done():
        try:
            grano.oneway(doc).append(str(accepted))
            accepted += 1
        except grano.Error:
            pass
        await asyncio.sleep(0.02)
    codes = await stopping
    for node in nodes:
        node.up()
    for node in nodes:
        await asyncio.to_thread(node.await_ready)
    lines = ok(os.environ["GRANO"], "call", ticket, "read").split()
    print(f"exits: {codes}; accepted {accepted}, and {len(lines)} are there; {broken.result()}")
    return len(lines) == accepted


main(test)
