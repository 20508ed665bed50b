"""Promise K5 (a full disk stops that ledger with a reason), and grano.service: "A busy port or a full disk can outlast
any number of tries."

Steps: a node's disk fills, and it exits. It is started again and again, as its unit does once a second. Then the disk
is made four times as large, and the node is started once more. To be quick the node may have 256 open files. With the
unit's 65,536, the same takes most of a day.
Expected: with room it starts, and has every file.
Got: each failed start has left one more empty journal, and a start opens them all. It never starts again.
CONTROL=1 gives it room after five tries.
"""

from rig import *

LIMIT = ["prlimit", "--nofile=256:256"]


async def test(rig):
    rig.up(1, disks={0: 100})
    [ticket], saved = rig.make(0, "carol/share/files"), 0
    async with grano.connect() as me:
        try:
            while saved < 200:
                await me.open(ticket).put(f"file{saved}", os.urandom(MB))
                saved += 1
                await asyncio.sleep(0.1)
        except grano.Error as error:
            say(f"after {saved} files: {error!r}")
    rig.nodes[0].wait(30)
    for _ in range(5 if CONTROL else 300):
        rig.start(0, LIMIT)
        rig.nodes[0].wait(30)
    say(len(list(rig.data(0).glob("ledger/*.jnl"))), "journals are left by the failed starts")
    rig.disk(0, 400)
    rig.start(0, LIMIT)
    until(lambda: not rig.is_up(0) or rig.readyz(0) is None, 30)
    if rig.readyz(0) is not None:
        say(f"with room, it exits with {rig.nodes[0].poll()}: {rig.log(0, 1)}")
        return False
    async with grano.connect() as me:
        return len(await me.open(ticket).list()) >= saved


main(test)
