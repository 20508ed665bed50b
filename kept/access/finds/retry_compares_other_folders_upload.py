"""11.1190. J8: `retry` repeats calls through a break. Only "the same call" must begin as it did in earlier tries.

Steps: one `retry` uploads `index.html` into each of two folders, opens each source inside its attempt, and skips what is
done. The node is killed and restarted during the second upload.
Expected: the second try stores the second file. Got: it fails for good with "does not begin as an earlier try's did".
Cause: 14.921's check (`Tries`, in both clients) knows a call by its method, arguments and number, and not by its target.
CONTROL=1: the two files have different names.
"""

from collections.abc import AsyncIterator

from rig import *


async def test(rig: Rig, me: grano.Client) -> bool:
    rig.up(1)
    files, is_killed = me.keep_open(rig.make(0, "carol", "share", "files")), False
    todo = {"en": b"Hello" * 100, "fr": b"Salut" * 100}

    async def chunks(folder: str) -> AsyncIterator[bytes]:
        nonlocal is_killed
        if folder == "fr" and not is_killed:
            is_killed = True
            await asyncio.to_thread(rig.restart, 0, signal.SIGKILL)
        yield todo[folder]

    async def attempt(share: grano.AnyRef) -> None:
        for folder in list(todo):
            name = f"{folder}.html" if CONTROL else "index.html"
            await share.folder(folder).upload(name, me.stream(chunks(folder)))
            del todo[folder]

    result = await outcome(files.retry(attempt), 60)
    if failed(result):
        print(f"BUG: a sound retry ended with {show(result)}")
    return not failed(result)


main(test)
