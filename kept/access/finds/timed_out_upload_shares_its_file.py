"""14.1192. clients: Streams: a stream "closes its source once ... a call that passed it has failed", and "fails if another has
read its source". An upload stores exactly its bytes, or leaves the old file.

Steps: a Python program uploads an open file with a timeout, inside `retry`, and rewinds it in each attempt, so that it is "at
its start". The node's packets to the client are lost for 3.3 s, so the first try times out before its stream has been read.
Expected: the share ends with the old file or the new one. Got: a mixture of chunks replaces the old file.
Cause: `_call_failed` spares a stream that is not yet read, though a call that timed out still runs and reads it. And
`_is_whole` asks a seekable file only for `tell() == 0`, and not whether a live stream owns it.
CONTROL=1: each attempt opens the file anew. It needs `nft`, and runs in a network of its own.
"""

import io

from rig import *

if not os.environ.get("IS_APART"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IS_APART": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(rules: str) -> None:
    subprocess.run(["nft", rules], check=True)


async def test(rig: Rig, me: grano.Client) -> bool:
    rig.up(1)
    ticket, port = rig.make(0, "carol", "share", "files"), rig.address(0).split(":")[1]
    files = me.keep_open(ticket)
    content = b"".join(os.urandom(500).hex().encode() + b"\n" for _ in range(2000))

    async def is_whole(kind: str) -> bool:
        file, tries = io.BytesIO(content), 0

        async def attempt(share: grano.AnyRef) -> None:
            nonlocal tries
            if (tries := tries + 1) == 1:
                nft(f"add table ip t; add chain ip t c {{ type filter hook input priority 0; udp sport {port} drop; }}")
                asyncio.get_running_loop().call_later(3.3, nft, "delete table ip t")
            file.seek(0)
            mine = io.BytesIO(content) if CONTROL else file
            source = mine if kind == "file" else iter(lambda: mine.read(1000), b"")
            await grano.with_options(share, timeout=3).upload(kind, me.stream(source))

        await me.open(ticket).put(kind, b"old")
        result = await outcome(files.retry(attempt))
        await asyncio.sleep(3)
        stored = b"".join([it async for it in grano.items(me.open(ticket).download(kind))])
        say(f"{kind}: {tries} tries, {show(result)}")
        if stored not in (b"old", content):
            print(f"BUG: the share holds {len(stored)} bytes that are neither the old file nor the {len(content)} new ones")
        return stored in (b"old", content)

    return all([await is_whole(kind) for kind in ("file", "chunks")])


main(test)
