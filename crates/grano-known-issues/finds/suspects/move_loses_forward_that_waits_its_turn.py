"""4.63, 4.902. stopping.md: to avoid the loss of a one-way message that waits at a facet during a move, "have its target
follow". There is no fault here, and the target follows.

Alice has a facet through a ticket. It forwards to a pad that is busy for BUSY seconds (default 7), and to Carol's diary,
which follows. She sends one line to the pad and then ten to the diary, one way. Carol is moved.

Expected: the ten start at Carol's next home.
Got: the move succeeds after 4 s, all ten are lost (and counted), and Alice's reference to the facet breaks.
CONTROL=1 leaves the move out. BY=first-contact gives her a ticket that is no membrane.
"""

from rig import *

with_client()
import grano


async def test():
    nodes, me = ring(3, app()), await grano.connect()
    diary, pad = nodes[0].make("carol", "diary", "notes"), await me.open(nodes[2].make("erin", "pad", "pad"))
    dave = me.open(
        nodes[2].make("dave", "pad", "pad", *["--first-contact"] * (os.environ.get("BY") == "first-contact"))
    )
    facet = await dave.router([pad, await me.open(diary)])
    await facet.write(1, "before")
    pad.stay_busy(int(float(os.environ.get("BUSY", 7)) * 1000))
    await asyncio.sleep(0.2)
    grano.oneway(facet).write(0, "to the pad")
    for line in range(10):
        grano.oneway(facet).write(1, str(line))
    await asyncio.sleep(0.2)
    began = time.monotonic()
    if not CONTROL:
        await asyncio.to_thread(nodes[0].ok, "tenant", "move", "carol", nodes[1].address)
    took, flushed = time.monotonic() - began, await outcome(grano.flush(facet))
    lines = await me.open(diary).lines()
    print(f"the move took {took:.1f} s; flush: {show(flushed)}; {len(lines) - 1} of 10 started")
    return len(lines) == 11


main(test)
