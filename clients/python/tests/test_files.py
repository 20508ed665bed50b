import asyncio
import io
import os
import subprocess

from desk import Site

import grano


async def test_a_file_that_no_save_could_hold_comes_back(me: grano.Client, own_site: Site) -> None:
    async def run(*verb: str) -> str:
        words = [os.environ["GRANO"], "-c", own_site["carolsFolder"], *verb, "carol", "share", "files"]
        return (await asyncio.to_thread(subprocess.check_output, words)).decode().strip()

    await run("object", "create")
    share, film = me.open(await run("ticket", "mint")), io.BytesIO(os.urandom(9_000_000))
    await share.upload("film", me.stream(iter(lambda: film.read(1 << 20), b"")))
    assert b"".join([part async for part in grano.items(share.download("film"))]) == film.getvalue()
