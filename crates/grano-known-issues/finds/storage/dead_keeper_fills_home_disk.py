"""Promises K13 (a node gives disk back once removed records take a fifth of its ledger) and K2 (a ledger goes on
with one member down).

Steps: three nodes, and the home has a disk of 1,500 MiB. One keeper is killed. A client overwrites one file of 1 MiB,
25 times a second. If the home exits, it is started again, as systemd would.
Expected: the home holds the file and at most 512 MiB of log, and all 2,000 writes succeed.
Got: the home keeps nearly all that was ever written, fills its disk and exits, which leaves one member of three.
CONTROL=1 leaves the keeper running.
"""

from rig import *


async def test(rig):
    rig.up(3, disks={0: 1500})
    [ticket] = rig.make(0, "carol/share/files")
    if not CONTROL:
        rig.stop(2, signal.SIGKILL)
    async with grano.connect() as me:
        try:
            for step in range(1, 9):
                await overwrite(me.open(ticket), 250, 25)
                say(
                    f"{250 * step} MiB written over 1 MiB; the home holds {rig.used(0)} MiB, and a keeper {rig.used(1)}"
                )
            return True
        except grano.Error as error:
            say(repr(error))
        assert await asyncio.to_thread(until, lambda: not rig.is_up(0), 30), (
            "the write failed for another reason"
        )
        for _ in range(3):
            rig.start(0)
            await asyncio.sleep(3)
            say(f"started again: it holds {rig.used(0)} MiB, and", "runs" if rig.is_up(0) else rig.log(0, 1))
            if rig.is_up(0):
                break
    return False


main(test)
