"""Promise K13: a node gives disk back once removed records take a fifth of its ledger.

Steps: a lone node has a disk of 1,100 MiB. Three shares of 200 MiB each fill about 60% of it. The operator removes the
tenant who has one of them, which is a third of the ledger.
Expected: about 200 MiB come back, as they do within 20 s on a larger disk.
Got: nothing comes back, and nothing is logged. So the disk is given back only while it is not needed.
CONTROL=1 gives the node 2,000 MiB.
"""

from rig import *


async def test(rig):
    rig.up(1, disks={0: 2000})
    tickets = rig.make(0, "carol/share/a", "carol/share/b", "dave/share/a")
    async with grano.connect() as me:
        for number in range(800):
            for ticket in tickets:
                await me.open(ticket).put(f"file{number}", os.urandom(MB // 4))
        await asyncio.sleep(15)
    # Only now, so that the merges of that burst need not fit.
    rig.disk(0, 2000 if CONTROL else 1100)
    before = rig.used(0)
    say(f"three shares of 200 MiB take {before} MiB")
    rig.admin(0, "tenant", "remove", "dave", "--force")
    is_back = until(lambda: rig.used(0) < before - 150, 60, 2)
    say(
        f"after the removal of one, the node holds {rig.used(0)} MiB. Its /readyz: {rig.readyz(0) or 'ready'}"
    )
    return is_back


main(test)
