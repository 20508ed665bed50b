import asyncio
import os
from collections.abc import AsyncIterator

import pytest
from desk import Site

import grano


async def test_a_node_reads_a_file_whole(me: grano.Client, site: Site) -> None:
    chunks = [os.urandom(size) for size in (1, 300_000, 0, 70_000)]
    assert await me.open(site["carol"]).join(me.stream(chunks)) == b"".join(chunks)


async def test_a_failure_never_passes_for_the_end(me: grano.Client, site: Site) -> None:
    async def damaged() -> AsyncIterator[bytes]:
        yield b"a"
        raise OSError("a bad sector")

    stream = me.stream(damaged())
    with pytest.raises(grano.Failed, match="a bad sector"):
        await me.open(site["carol"]).join(stream)
    with pytest.raises(grano.Failed, match="a bad sector"):
        await stream.next()
    with pytest.raises(grano.Failed):
        await me.open(site["carol"]).join(me.stream([object()]))


async def test_a_second_reader_fails(me: grano.Client, site: Site) -> None:
    stream = me.stream([b"a", b"b"])
    await stream.next(0)
    with pytest.raises(grano.Failed, match="another reader"):
        await me.open(site["carol"]).join(stream)


async def test_a_stream_that_is_let_go_closes_what_makes_its_items(me: grano.Client) -> None:
    closed = asyncio.Event()

    async def endless() -> AsyncIterator[int]:
        try:
            while True:
                yield 1
        finally:
            closed.set()

    with me.stream(endless()) as stream:
        assert await stream.next() == [1]
    await closed.wait()
