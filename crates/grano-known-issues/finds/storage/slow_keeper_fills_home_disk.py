"""Promise (the ledger's page, Operating): "The log is compacted every 4,096 entries or 16 MiB (256 MiB while a member
lags), and a member that is further behind gets a full copy." Also K2: one member that lags costs nothing.

Steps: three nodes. What is sent to one keeper is capped at 20 Mbit/s. A client overwrites one file of 1 MiB 1,300 times,
and the cluster then rests for 30 s, so that the store can drop all that is outdated. Then the client goes on.
Expected: at rest the home holds two spans of 256 MiB at most, and it keeps running.
Got: it holds every write that the keeper lacks, with no bound, until its disk is full and it exits with 74.
CONTROL=1 leaves the cap out.
"""

from rig import *


async def test(rig):
    rig.up(3, disks={0: 2000})
    [ticket] = rig.make(0, "carol/share/files")
    if not CONTROL:
        rig.narrow(2, 20)
    async with grano.connect() as me:
        await overwrite(me.open(ticket), 1300, 35)
        is_bounded = await asyncio.to_thread(until, lambda: rig.used(0) < 800, 30, 1)
        say("1 MiB is stored, and at rest the three disks hold (MiB):", [rig.used(node) for node in range(3)])
        say("the home's /readyz:", rig.readyz(0) or "ready")
        if not is_bounded:
            try:
                await overwrite(me.open(ticket), 900, 50)
            except grano.Error as error:
                await asyncio.to_thread(until, lambda: not rig.is_up(0), 30)
                say(f"further writes end with {error!r}, and the home exits with {rig.nodes[0].returncode}")
    return is_bounded


main(test)
