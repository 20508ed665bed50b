"""3.38. persistence.md: an alarm "rings by the host's wall clock"; it admits that later alarms wait for a silent sharer.
But the sharer is the guest's own choice, and the alarm that waits is the owner's.

A guest links Carol's diary in a share on a node of her own, sets an alarm through that link, and her node stops for good.
Carol then sets an alarm of her own, outright. END=revoke, expire or first-contact then ends the guest's ticket.

Expected: Carol's alarm rings.
Got: it has not rung 30 s after its time, and the node says that it is ready.
CONTROL=1 leaves the guest's node running.
"""

from rig import *

with_client()
import grano

END = os.environ.get("END")


async def test():
    host, own = alone(0), alone(1)
    call, soon = lambda *words: ok(app(), "call", *words), lambda seconds: int((time.time() + seconds) * 1000)
    carols, files = host.make("carol", "diary", "door"), own.make("guest", "share", "files")
    guests = host.mint(
        "carol",
        "diary",
        "door",
        *{"expire": ["--expires-in", "15s"], "first-contact": ["--first-contact"]}.get(END, []),
    )
    call(files, "link", "door", guests)
    async with grano.connect() as me:
        await me.open(files).follow("door").ring_at(soon(4))
    if not CONTROL:
        own.down()
    due = soon(6)
    call(carols, "ring_outright_at", due)
    time.sleep(12)
    if END in ("revoke", "first-contact"):
        host.ok("ticket", "revoke", "carol", guests)
    time.sleep(24)
    rung = json.loads(call("--json", carols, "rung"))
    print(
        "late by, ms:",
        {at == due and "Carol's" or "the guest's": rang - at for at, rang in rung},
        "; the node's trouble:",
        host.trouble(),
    )
    print(*[line for line in host.log().splitlines() if "alarm" in line][:1])
    return due in dict(rung)


main(test)
