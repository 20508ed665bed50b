"""Uploads from each kind of source, inside `retry`, beside faults. `SEED` picks bytes and times."""

import asyncio
import io
import itertools
import os
import random
import subprocess
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable

import pytest
from desk import Site

import grano

Source = Iterable[bytes] | AsyncIterable[bytes]
SEED = os.environ.get("SEED", "1")
CHUNK_BYTES = 1000


def chunks(file: io.BytesIO) -> Iterable[bytes]:
    return iter(lambda: file.read(CHUNK_BYTES), b"")


async def slow_chunks(file: io.BytesIO) -> AsyncIterator[bytes]:
    for chunk in chunks(file):
        yield chunk


KINDS: dict[str, Callable[[io.BytesIO], Source]] = {
    "list": lambda file: list(chunks(io.BytesIO(file.getvalue()))),
    "file": lambda file: file,
    "iterator": chunks,
    "generator": lambda file: (chunk for chunk in chunks(file)),
    "async generator": slow_chunks,
}


@pytest.mark.timeout(240)
async def test_each_upload_stores_exactly_its_bytes_or_fails_and_leaves_a_whole_file(
    me: grano.Client, faulty_site: tuple[Site, Callable[[str], None]]
) -> None:
    site, cause = faulty_site

    async def run(*verb: str) -> str:
        words = [os.environ["GRANO"], "-c", site["carolsFolder"], *verb, "carol", "share", "files"]
        return (await asyncio.to_thread(subprocess.check_output, words)).decode().strip()

    await run("object", "create")
    files, repeats = me.keep_open(await run("ticket", "mint")), []

    async def cause_faults() -> None:
        for fault in "kill", "stop", "move":
            await asyncio.sleep(random.Random(f"{SEED} {fault}").uniform(1, 2))
            await asyncio.to_thread(cause, fault)

    async def upload(path: str, kind: str, anew: str, content: bytes) -> bool:
        file, sources = io.BytesIO(content), list[Source]()

        def attempt(share: grano.AnyRef) -> grano.Reply[None]:
            is_kept = sources and anew == "nothing"
            sources.append(
                sources[0] if is_kept else KINDS[kind](io.BytesIO(content) if anew == "all" else file)
            )
            reply: grano.Reply[None] = share.upload(path, me.stream(sources[-1]))
            return reply

        try:
            await files.retry(attempt)
        except grano.Error:
            if anew == "all" or len(sources) == 1:
                raise
            return False
        finally:
            repeats.append(len(sources) - 1)
        return True

    async def keep_uploading(kind: str, anew: str) -> None:
        path, old = f"{kind} {anew}", b"old"
        draw = random.Random(f"{SEED} {path}")

        async def download(share: grano.AnyRef) -> bytes:
            return b"".join([part async for part in grano.items(share.download(path))])

        await upload(path, "list", "all", old)
        while not faults.done():
            is_stored = await upload(path, kind, anew, content := draw.randbytes(30 * CHUNK_BYTES))
            stored = await files.retry(download)
            assert stored == content or (not is_stored and stored == old), f"{path}: {len(stored)} bytes"
            old = stored

    async with asyncio.TaskGroup() as tasks:
        faults = tasks.create_task(cause_faults())
        for kind, anew in itertools.product(KINDS, ["nothing", "the wrapper", "all"]):
            tasks.create_task(keep_uploading(kind, anew))
    assert sum(repeats) > 0, "no fault has met an upload"
