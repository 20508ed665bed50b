"""A stream owns its source from the first item, or it fails."""

import asyncio
import gc
import io
import tempfile
import weakref
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from typing import IO

import pytest
from desk import Site

import grano

Source = Iterable[bytes] | AsyncIterable[bytes]
LINES = [b"one\n", b"two\n", b"three\n"]


async def slowly(lines: Iterable[bytes]) -> AsyncIterator[bytes]:
    for line in lines:
        yield line


ONE_SHOT: list[Callable[[], Source]] = [
    lambda: (line for line in LINES),
    lambda: iter(LINES),
    lambda: map(bytes, LINES),
    lambda: io.BytesIO(b"".join(LINES)),
    lambda: slowly(LINES),
]


@pytest.mark.parametrize("make", ONE_SHOT)
@pytest.mark.parametrize("reads", [1, 4])
async def test_a_source_that_a_stream_has_read_fails_another(
    me: grano.Client, make: Callable[[], Source], reads: int
) -> None:
    first = me.stream(source := make())
    for seen in range(reads):
        await first.next(seen)
    with pytest.raises(grano.Failed, match="open it anew"):
        await me.stream(source).next()
    assert await first.next(min(reads, 3)) == ([LINES[1]] if reads == 1 else None)


@pytest.mark.parametrize("make", [io.BytesIO, tempfile.NamedTemporaryFile, tempfile.SpooledTemporaryFile])
async def test_a_file_must_be_at_its_start(me: grano.Client, make: Callable[[], IO[bytes]]) -> None:
    file = make()
    file.write(b"one\n")
    with pytest.raises(grano.Failed, match="open it anew"):
        await me.stream(file).next()
    for _ in range(2):
        file.seek(0)
        assert await me.stream(file).next() == [b"one\n"]


async def test_an_iterator_that_has_been_read_is_not_kept(me: grano.Client) -> None:
    lines = (line for line in LINES)
    stream, kept = me.stream(map(bytes, lines)), weakref.ref(lines)
    del lines
    assert [line async for line in grano.items(stream)] == LINES
    gc.collect()
    assert kept() is None


@pytest.mark.parametrize("reads", [1, 4])
@pytest.mark.parametrize("is_anew", [False, True])
@pytest.mark.parametrize("wrap", [lambda file: iter(lambda: file.read(4), b""), slowly])
async def test_a_repeated_upload_is_whole_or_fails(
    me: grano.Client, site: Site, reads: int, is_anew: bool, wrap: Callable[[Iterator[bytes]], Source]
) -> None:
    stored: list[bytes] = []

    class Share:
        is_first = True

        async def upload(self, stream: grano.Stream[bytes]) -> None:
            if self.is_first:
                self.is_first = False
                for seen in range(reads):
                    await stream.next(seen)
                raise OSError("a fault")
            stored.append(b"".join([part async for part in grano.items(stream)]))

    share, file = me.host(Share()), io.BytesIO(b"".join(LINES))
    upload = me.keep_open(site["carol"]).retry(
        lambda _: share.upload(me.stream(wrap(io.BytesIO(file.getvalue()) if is_anew else file)))
    )
    if is_anew:
        await upload
    else:
        with pytest.raises(grano.Failed, match="does not begin as"):
            await upload
    assert stored == [file.getvalue()] * is_anew


@pytest.mark.parametrize("how", ["is revoked", "lets go", "fails the call", "gives up and is killed"])
async def test_a_source_stops_once_its_reader(
    me: grano.Client, site: Site, how: str, request: pytest.FixtureRequest
) -> None:
    asked, closed = asyncio.Event(), asyncio.Event()

    async def jobs() -> AsyncIterator[str]:
        try:
            asked.set()
            yield await asyncio.Future[str]()
        finally:
            closed.set()

    class Reader:
        async def read(self, stream: grano.Stream[str]) -> None:
            self.kept = stream.next()
            await asked.wait()
            raise OSError("a fault")

    stream = me.stream(jobs())
    if how == "is revoked":
        shared, revoker = grano.revocable(stream)
        shared.next()
        await asked.wait()
        await revoker.revoke()
    elif how == "lets go":
        reader = await me.open(site["carol"]).reader(stream)
        await reader.give_up()
        await reader.close()
    elif how == "gives up and is killed":
        site, cause = await asyncio.to_thread(request.getfixturevalue, "faulty_site")
        reader = await me.open(site["carol"]).reader(stream)
        await reader.give_up()
        await asyncio.to_thread(cause, "kill")
        await grano.broken(reader)
    else:
        with pytest.raises(grano.Failed, match="a fault"):
            await me.host(Reader()).read(stream)
    await asyncio.wait_for(closed.wait(), 20)


async def test_an_item_that_was_taken_and_never_given_is_logged(
    me: grano.Client, caplog: pytest.LogCaptureFixture
) -> None:
    asked, added, taken = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def jobs() -> AsyncIterator[str]:
        asked.set()
        await added.wait()
        taken.set()
        yield "job"

    with me.stream(jobs()) as stream:
        first = stream.next()
        await asked.wait()
        grano.cancel(first)
        with pytest.raises(grano.Cancelled):
            await first
        added.set()
        await taken.wait()
    async with asyncio.timeout(20):
        while "that item is lost" not in caplog.text:
            await asyncio.sleep(0.05)
