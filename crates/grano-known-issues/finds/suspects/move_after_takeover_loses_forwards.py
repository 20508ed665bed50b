"""4.902. stopping.md: "If the grace runs out, a move gives up, loses nothing", and to avoid the loss of a message that waits
at a facet, "have its target follow, or send on a saved reference". This does both.

A saved facet forwards on a saved reference to a diary that follows, in another ledger. The facet's node is killed, and a
keeper serves it. Alice opens it there, and sends 20 messages one way, which grano itself holds for 18.4 s. Meanwhile the
diary's tenant is moved (or with BY=TERM or BY=drain, its node is stopped or drained).
FACET=clerk uses a plain reference, KIND=slate a target that does not follow, and HOW=TERM a clean stop of the facet's node.

Expected: the 20 start.
Got: the move succeeds, and all 20 are lost (and counted).
CONTROL=1 leaves the move out.
"""

from rig import *

with_client()
import grano

FACET, KIND, HOW = (
    os.environ.get("FACET", "front"),
    os.environ.get("KIND", "diary"),
    os.environ.get("HOW", "KILL"),
)


async def test():
    nodes = ring(6, app())
    ticket = nodes[3].make("dave", KIND, "notes")
    open("target", "w").write(ticket)
    facets = nodes[0].make("carol", FACET, "target")
    if FACET == "front":
        ok(app(), "call", facets, "link", ticket)
    ok(app(), "call", facets, "write", "before")
    nodes[0].down(getattr(signal, "SIG" + HOW))
    async with grano.connect() as me:
        facet = await me.open(facets)
        for line in range(20):
            grano.oneway(facet).write(str(line))
        began = time.monotonic()
        await asyncio.sleep(1)
        ways = {
            "TERM": nodes[3].down,
            "drain": lambda: nodes[3].ok("drain"),
            "move": lambda: nodes[3].ok("tenant", "move", "dave", nodes[2].address),
        }
        if not CONTROL:
            await asyncio.to_thread(ways[os.environ.get("BY", "move")])
        moved = time.monotonic() - began
        flushed = await outcome(grano.flush(facet), 60)
        lines = await me.open(ticket).lines()
        print(
            f"moved at {moved:.1f} s; flush at {time.monotonic() - began:.1f} s: {show(flushed)}, lost: {getattr(flushed, 'lost', None)}; {len(lines) - 1} of 20 started"
        )
        return lines == ["before", *map(str, range(20))]


main(test)
