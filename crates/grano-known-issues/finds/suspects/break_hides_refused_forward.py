"""7.902. The audit's page, and 0.5.0's guarantees: if a message is delivered, so was every earlier one, except those whose
sender *got* `Invalid` (or the like).

Alice calls through a facet, and its target refuses that as `Invalid`. She has already sent a later message. Packets to her
are lost for a lease. DIRECT=1 does the same with no facet.

Expected: she hears of the refusal, or the later one does not start.
Got: the later one starts, and both calls fail as `OutcomeUnknown`. From its effect she would conclude that the first ran.
CONTROL=1 loses no packets.
"""

from rig import *

with_client()
import grano


async def test():
    nodes = [alone(n) for n in range(2)]
    async with grano.connect() as me:
        carol, pad = [await me.open(node.make("t", "pad", "pad", "--first-contact")) for node in nodes]
        facet = await carol.router([pad])
        await facet.write(0, "warm")
        if not CONTROL:
            filter_input(f"udp dport {{ {own_udp_ports()} }} drop")
        first, later = (
            (pad.stamp(), pad.write("later"))
            if os.environ.get("DIRECT")
            else (facet.stamp(0), facet.write(0, "later"))
        )
        first, later = await outcome(first), await outcome(later)
        await asyncio.sleep(3)
        print("first:", show(first), "\nlater:", show(later), "\nstarted:", started())
        return isinstance(first, grano.Invalid) or "later" not in started()


main(test)
