#!/usr/bin/env python3
"""Promise (clients.md, Streams; 14.921, 14.3): "A stream fails if another has read its source, ... or its Python file is
not at its start." So an upload never succeeds with only a file's tail, or with nothing.

Steps. Stock nodes with default settings, and no fault.
1. A share holds an old report.
2. A program writes a new one to a `tempfile.NamedTemporaryFile`, and passes that to `me.stream` without rewinding it.
3. It rewinds, uploads it, and then uploads the same open file again.

Expected: steps 2 and 3's second upload fail, and the share keeps what it had.
Got: both succeed, and replace the file with an empty one.
Cause: `_owners.claim` looks at `iter(items)`, and not at `items`. That file's `__iter__` is a generator, new each time.
CONTROL=1 uses `tempfile.TemporaryFile`.
"""
import os, tempfile
import rig
rig.with_client()
import grano

REPORT = b"a line of the report\n" * 100


async def steps() -> bool:
    node, held = rig.ring(3)[0], True
    async with grano.connect() as me:
        share = await me.open(node.make("carol", "share", "files"))

        async def upload(what: str, file: object) -> None:
            nonlocal held
            try:
                await share.upload("report", me.stream(file))
            except grano.Failed as error:
                return print(f"{what}: {error}")
            stored = b"".join([piece async for piece in grano.items(share.download("report"))])
            held &= stored == REPORT
            print(f"{'' if stored == REPORT else 'BUG: '}{what} succeeded, and the share holds {len(stored)} of {len(REPORT)} bytes")

        await share.put("report", b"the old report")
        with (tempfile.TemporaryFile if rig.CONTROL else tempfile.NamedTemporaryFile)() as file:
            file.write(REPORT)
            await upload("an upload of a file that is at its end", file)
        with (tempfile.TemporaryFile if rig.CONTROL else tempfile.NamedTemporaryFile)() as file:
            file.write(REPORT)
            file.seek(0)
            await upload("a first upload", file)
            await upload("a second upload of that open file", file)
    return held


rig.main(steps)
