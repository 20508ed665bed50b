"""Promise (the ledger's page, Operating): "The log is compacted every 4,096 entries or 16 MiB." Also K13.

Steps: a lone node is stopped and started 30 times, as by a daily release. In each run a client overwrites one file of
1 MiB twelve times. Then the node rests for 30 s.
Expected: it holds the file and at most 32 MiB of log. Got: it holds every write since its first start.
CONTROL=1 makes the same writes with no restart.
"""

from rig import *


async def test(rig):
    rig.up(1, disks={0: 1000})
    [ticket] = rig.make(0, "carol/share/files")
    for _ in range(30):
        async with grano.connect() as me:
            await overwrite(me.open(ticket), 12, 50)
        if not CONTROL:
            rig.stop(0)
            rig.start(0)
            assert rig.await_ready(0)
    is_small = until(lambda: rig.used(0) < 150, 30, 1)
    say(f"1 MiB is stored, and at rest the node holds {rig.used(0)} MiB")
    return is_small


main(test)
