"""Promises P9 (an alarm rings) and P6 (a post is undelivered after a revocation, a deletion, no fitting method, or three
panics or unsavable changes). With no keepers, a hung disk is only to be reported (K5).

Steps: a lone node with default settings has 24 desks of 100,000 small rows, each with one alarm. One sync of its disk takes
a minute. Early in that each desk gets a write, which waits, and later its alarm falls due.
Expected: every alarm rings once the disk is back.
Got: some never ring. They are listed as cancelled, "its turn was undone 3 times", though nothing is wrong with them.
CONTROL=1 leaves the disk alone.
"""

from rig import *

DESKS = 24


async def test(rig):
    rig.up(1, app())
    desks = rig.make(0, *[f"carol/desk/d{number}" for number in range(DESKS)])
    async with grano.connect() as me:
        for desk in desks:
            await me.open(desk).fill(1, 0, 100_000, 8)
        due = millis() + 38_000
        await asyncio.gather(
            *[me.open(it).alarm("key", 0, 1, due + index * 250, 0) for index, it in enumerate(desks)]
        )
        await asyncio.sleep(5)
        if not CONTROL:
            tasks = Path(f"/proc/{rig.nodes[0].pid}/task").iterdir()
            [writer] = [it.name for it in tasks if (it / "comm").read_text() == "ledger-disk\n"]
            hang = "inject=fdatasync:delay_exit=60s:when=1"
            rig.spawn(["strace", "-qqo", os.devnull, "-e", "trace=fdatasync", "-e", hang, "-p", writer])
            await asyncio.sleep(0.5)
        await asyncio.gather(*[me.open(it).note("write", 0) for it in desks], return_exceptions=True)
        await asyncio.sleep((due - millis()) / 1000 + 45)
        rang = [it for desk in desks for it in await me.open(desk).entries() if it[0] == "rang"]
    listed = rig.admin(0, "tenant", "posts", "carol").stdout.splitlines()[1:]
    say(f"{len(rang)} of {DESKS} alarms rang, and {len(listed)} are listed", *listed[:1])
    assert len(rang) == DESKS or any("Cancelled" in it for it in listed), "an alarm is only late"
    return len(rang) == DESKS


main(test)
