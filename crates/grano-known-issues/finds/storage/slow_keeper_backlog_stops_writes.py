"""Promises K2 (a ledger goes on with one member down) and the ledger's page, Operating: a member that is further behind
than the compacted log "gets a full copy".

Steps: three nodes. What is sent to one keeper is capped at 20 Mbit/s. A client overwrites one file of 1 MiB 1,000 times, and
rests for 20 s. The other keeper is killed. The client writes four bytes.
Expected: the write ends within seconds, since a full copy of this ledger takes half a second on that path.
Got: it fails after 30 s, and so do all writes for nearly seven minutes, while the keeper is sent every old version.
CONTROL=1 keeps the cap and the kill, and overwrites the file only 10 times.
"""

from rig import *


async def test(rig):
    rig.up(3, disks={0: 2500})
    [ticket] = rig.make(0, "carol/share/files")
    rig.narrow(2, 20)
    async with grano.connect() as me:
        await overwrite(me.open(ticket), 10 if CONTROL else 1000, 35)
        await asyncio.sleep(20)
        rig.stop(1, signal.SIGKILL)
        began = time.monotonic()
        while time.monotonic() < began + float(os.environ.get("PATIENCE", 45)):
            try:
                await me.open(ticket).put("note", b"note")
                say(f"the write took {time.monotonic() - began:.1f} s")
                return True
            except grano.Error as error:
                say(repr(error), "| the home's /readyz:", rig.readyz(0) or "ready")
                await asyncio.sleep(8)
    return False


main(test)
