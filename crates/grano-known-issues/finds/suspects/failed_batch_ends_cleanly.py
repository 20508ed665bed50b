"""14.501. streams.md: "An error is final, and no item before it is missing." On the wire, `seen` "may be left out".

A stream has 300 references, and its reader may hold 100 (`exports_per_session`). She calls `next()`, and is told of the quota.
She releases what she has, and goes on.

Expected: the rest, or the error again.
Got: a clean end, with 44 items missing.
CONTROL=1 passes `seen`.
"""

from rig import *

with_client()
import grano


async def test():
    node = alone(0)
    node.down()
    open(f"{node.folder}/grano.toml", "a").write("[quotas]\nexports_per_session = 100\n")
    node.up(), node.await_ready()
    me = await grano.connect()
    stream, held, seen, errors = await me.open(node.make("carol", "pad", "pad")).references(300), [], 0, 0
    while errors < 2:
        batch = await outcome(stream.next(seen) if CONTROL else stream.next())
        print(f"{len(batch)} items" if isinstance(batch, list) else show(batch))
        if batch is None:
            return seen == 300
        if failed(batch):
            errors += 1
            for (it,) in held:
                grano.release(it)
            await asyncio.sleep(3)
        else:
            held, seen = held + batch, seen + len(batch)
    return True


main(test)
