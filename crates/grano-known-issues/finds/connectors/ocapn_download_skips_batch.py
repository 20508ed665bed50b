"""Promise (F2; streams.md): a stream's error is final, and no item before it is missing. `seen` may be left out of
`next`. Bug 14.16 was a stream that passed over a batch on the OCapN wire, and ended cleanly.

Steps: with default settings, an OCapN client follows a link to a share on another node. It downloads a file of 1.5 MiB
from there 500 times at once, and is slow to read its socket for the first three seconds. Where a `next()` fails with "too many results wait to be read: ask for fewer at
once", it does so: it waits for the others, and then goes on with those streams one at a time.
CONTROL=1 downloads 50 at a time.

Expected: each download is whole, or fails for good. Got: downloads that end cleanly, and lack a batch.
"""

import asyncio
import types
from ocapn import Broken, Client
from rig import *

SIZE, COUNT = 3 << 19, 500


async def download_all(ticket):
    client = await Client.dial(types.SimpleNamespace(ocapn_port=7500))
    share = await client.call(await client.fetch(ticket), "follow", "theirs")
    sizes, errors, outcomes = [0] * COUNT, set(), {}
    streams = [await client.call(share, "download", "file") for _ in range(COUNT)]

    async def read(index):
        try:
            while (batch := await client.call(streams[index], "next")) is not None:
                sizes[index] += sum(map(len, batch))
            outcomes[index] = "ended"
        except Broken as error:
            errors.add(str(error))

    step = 50 if CONTROL else COUNT
    for first in range(0, COUNT, step):
        reads = asyncio.gather(*map(read, range(first, first + step)))
        await asyncio.sleep(0)
        time.sleep(0.3 if CONTROL else 3)
        await reads
    for index in set(range(COUNT)) - set(outcomes):
        await read(index)
    assert not client.ended, client.ended
    return [sizes[index] for index in outcomes], errors


def test(rig):
    rig.up(3, settings='\n[ocapn]\nlisten = "127.0.0.1:750{node}"\n')
    rig.make(0, "alice", "share", "mine")
    rig.make(1, "carol", "share", "share")
    rig.call("mine", "link", "theirs", "share.ticket")
    (rig.dir / "file").write_bytes(os.urandom(SIZE))
    rig.run("upload", "share.ticket", "file", "file")
    sizes, errors = asyncio.run(download_all(rig.ticket("mine")))
    cut = [it for it in sizes if it != SIZE]
    print(
        f"{len(sizes)} of {COUNT} downloads ended cleanly, and {len(cut)} of those are short: {sorted(set(cut))} of {SIZE} bytes"
    )
    print("errors on the way:", errors)
    return not cut


main(test)
