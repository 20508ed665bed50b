"""7.901. guarantees.md, 2: "A reference's recipient never overtakes its giver's earlier messages, unless hers breaks first."

A facet forwards to two pads, of which the first is busy for 2 s. Alice writes to the first through the facet, and hands the
facet to Bob's bot, which writes to the second. SAME=1 has Alice write to the second as well, after the first.

Expected: her line starts first.
Got: his does, and nothing fails.
CONTROL=1 has Alice make the later write herself.
"""

from rig import *

with_client()
import grano


async def test():
    nodes, held = [alone(n) for n in range(3)], True
    async with grano.connect() as me:
        for case, places in enumerate(
            [(0, 0, 0, 0), (0, 0, 0, 1), (0, 1, 1, 2), (0, 1, 2, 2), (0, 1, 2, 0), (0, 0, 1, 2), (0, 1, 0, 2)]
        ):
            carol, first, second, bob = [
                await me.open(nodes[at].make(f"t{case}-{n}", "pad", "pad", "--first-contact"))
                for n, at in enumerate(places)
            ]
            facet, before = await carol.router([first, second]), len(started())
            busy = first.stay_busy(2000)
            await asyncio.sleep(0.2)
            grano.oneway(facet).write(0, "hers")
            if os.environ.get("SAME"):
                grano.oneway(facet).write(1, "hers too")
            await (facet.write(1, "later") if CONTROL else bob.sign(facet, 1, "later"))
            await busy, await grano.flush(facet)
            print("nodes of the facet, the pads and Bob:", places, started()[before:])
            held &= started()[-1] == "later"
    return held


main(test)
