"""Promises K8 (with takeover off, a home that hears from neither keeper only makes its writes wait), P9 (an alarm rings)
and P6 (a post is undelivered after a revocation, a deletion, no fitting method, or three panics or unsavable changes).

Steps: a home has `takeover = false`. It has 24 desks of 100,000 small rows, each with one alarm. Both keepers are paused for
about a minute. Early in that each desk gets a write, which waits, and later its alarm falls due.
Expected: every alarm rings once the keepers are back.
Got: some never ring. They are listed as cancelled, "its turn was undone 3 times", though nothing is wrong with them.
CONTROL=1 leaves out the writes that wait, and keeps the outage.
"""

from rig import *

DESKS = 24


async def test(rig):
    rig.up(3, app(), config="takeover = false")
    desks = rig.make(0, *[f"carol/desk/d{number}" for number in range(DESKS)])
    async with grano.connect() as me:
        for desk in desks:
            await me.open(desk).fill(1, 0, 100_000, 8)
        due = millis() + 32_000
        await asyncio.gather(
            *[me.open(it).alarm("key", 0, 1, due + index * 250, 0) for index, it in enumerate(desks)]
        )
        for node in (1, 2):
            rig.nodes[node].send_signal(signal.SIGSTOP)
        if not CONTROL:
            await asyncio.gather(*[me.open(it).note("write", 0) for it in desks], return_exceptions=True)
        await asyncio.sleep((due - millis()) / 1000 + 28)
        for node in (1, 2):
            rig.nodes[node].send_signal(signal.SIGCONT)
        say("the keepers are back")
        await asyncio.sleep(20)
        rang = [it for desk in desks for it in await me.open(desk).entries() if it[0] == "rang"]
    listed = rig.admin(0, "tenant", "posts", "carol").stdout.splitlines()[1:]
    say(f"{len(rang)} of {DESKS} alarms rang, and {len(listed)} are listed", *listed[:1])
    assert len(rang) == DESKS or any("Cancelled" in it for it in listed), "an alarm is only late"
    return len(rang) == DESKS


main(test)
