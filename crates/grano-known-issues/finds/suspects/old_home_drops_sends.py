"""4.72. guarantees.md, 2: "A stop or a move first finishes what it has accepted", and a fault of a node that a reference does
not depend on breaks nothing.

Carol sends five messages one way to a pad on another node, which is busy for 12 s, and hands the pad to Alice, who calls it.
Carol is moved. Her old home is then cut off from the other members of her new ledger for 30 s.

Expected: the five start, as they do if she has handed nothing on.
Got: none starts. The old home counts them.
CONTROL=1 hands nothing on.
"""

from rig import *

with_client()
import grano


async def test():
    nodes, far = ring(5, app()), alone(0)
    old, new, me = nodes[0], nodes[3], await grano.connect()
    carol, pad = (
        await me.open(old.make("carol", "pad", "pad", "--first-contact")),
        await me.open(far.make("dave", "pad", "pad", "--first-contact")),
    )
    await carol.keep(pad)
    await asyncio.sleep(1)
    busy = pad.stay_busy(12_000)
    await asyncio.sleep(0.2)
    await carol.nudge(5, 0)
    read = None if CONTROL else (await carol.find(0)).lines()
    await asyncio.sleep(0.5)
    await asyncio.to_thread(old.ok, "tenant", "move", "carol", new.address)
    assert not started(), "the move waited for them"
    if os.environ.get("BY") == "TERM":
        old.process.terminate()
    else:
        cuts = [pair for other in nodes[3:] for pair in ((old, other), (other, old))]
        filter_input(
            *[f"udp sport {a.port} udp dport {b.port} drop" for a, b in cuts],
            f"tcp dport {{ {old.port}, {new.port}, {nodes[4].port} }} drop",
        )
    await asyncio.sleep(30)
    if os.environ.get("BY") != "TERM":
        heal()
    await busy
    await asyncio.sleep(15)
    counts = [
        line
        for node in (old, new)
        if node.process.poll() is None
        for line in node.get("metrics").splitlines()
        if line.startswith("grano_one_way_") and line[-2:] != " 0"
    ]
    print(
        f"{len(started())} of 5 started; Alice's read: {read and show(await outcome(read))}; counted: {counts}"
    )
    print(
        *[line for node in (old, new) for line in node.log().splitlines() if "one-way" in line][:3], sep="\n"
    )
    return len(started()) == 5


main(test)
