"""4.901, 4.63. stopping.md: a move "waits only 4 s for a one-way message that is on a promise or at a facet".

Alice sends one message one way, which is held up for 2.5 s, and Carol, who has its target, is then moved.
BY=promise (the default): it is on the promise of a slow lookup on a third node.
BY=outage: it goes to a facet of Carol's neighbour, and Alice's packets are lost meanwhile.
BY=facet: it waits at a busy facet on a third node, which holds until DELAY is over 4.
DELAY sets the time, KIND=diary has the target follow, and NEIGHBOUR=0 or 1 places the lookup or facet.

Expected: it starts, since it comes within 4 s.
Got: the move ends at once, and the message is lost (and counted).
CONTROL=1 leaves the move out.
"""

from rig import *

with_client()
import grano

BY, DELAY, KIND = (
    os.environ.get("BY", "promise"),
    float(os.environ.get("DELAY", 2.5)),
    os.environ.get("KIND", "slate"),
)
NEIGHBOUR = os.environ.get("NEIGHBOUR", str(int(BY == "outage"))) == "1"


async def test():
    nodes = ring(3, app())
    ticket = nodes[0].make("carol", KIND, "notes")
    daves = nodes[0 if NEIGHBOUR else 2].make("dave", "pad", "pad", "--first-contact")
    async with grano.connect() as me:
        dave, notes = await me.open(daves), await me.open(ticket)
        if BY == "promise":
            await dave.keep(notes)
        else:
            sent_on = await dave.router([notes])
        grano.release(notes)
        await asyncio.sleep(1)
        if BY == "promise":
            sent_on = dave.find(int(DELAY * 1000))
            grano.oneway(sent_on).write("line")
        else:
            if BY == "outage":
                filter_input(f"udp sport {{ {own_udp_ports()} }} drop")
            else:
                grano.oneway(sent_on).tidy(int(DELAY * 1000))
            grano.oneway(sent_on).write(0, "line")
        began = time.monotonic()

        def move():
            if not CONTROL:
                nodes[0].ok("tenant", "move", "carol", nodes[1].address)
            return time.monotonic() - began

        moving = asyncio.create_task(asyncio.to_thread(move))
        await asyncio.sleep(DELAY)
        if BY == "outage":
            heal()
        took, flushed = await moving, await outcome(grano.flush(sent_on))
        lines = await me.open(ticket).lines()
        print(
            f"the move took {took:.1f} s; flush: {show(flushed)}, lost: {getattr(flushed, 'lost', None)}; lines: {lines}"
        )
        return lines == ["line"]


main(test)
