"""14.9. guarantees.md, 5: "A log's reader gets no gap and no repeat"; streams.md: `follow` gives "each new one".

An object that is not saved archives its log with `mem::take`, and gets a new line.

Expected: its reader gets that line, or an error.
Got: neither.
CONTROL=1 uses `Log::take`, as the manual advises.
"""

from rig import *

with_client()
import grano


async def test():
    async with grano.connect() as me:
        pad = await me.open(alone(0).make("carol", "pad", "pad"))
        lines = aiter(grano.items(await pad.follow(0)))
        await pad.write("before")
        assert (await anext(lines))[1] == "before"
        await (pad.rotate_as_advised() if CONTROL else pad.rotate())
        await pad.write("after")
        got = await outcome(anext(lines), 25)
        print("the reader got", show(got))
        return not isinstance(got, TimeoutError)


main(test)
