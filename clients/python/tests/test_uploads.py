import asyncio
import contextvars
import os
from collections.abc import AsyncIterator, Iterator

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
        await stream.next(1)
    with pytest.raises(grano.Failed):
        await me.open(site["carol"]).join(me.stream([object()]))


async def test_a_call_that_was_given_up_cannot_read_its_source_later(me: grano.Client) -> None:
    kept: list[grano.AnyRef] = []

    class Slow:
        async def upload(self, chunks: grano.AnyRef) -> None:
            kept.append(chunks)
            await asyncio.Event().wait()

    source = iter([b"a", b"b"])
    with pytest.raises(grano.TimedOut):
        await grano.with_options(me.host(Slow()), timeout=2).upload(me.stream(source))
    with pytest.raises(grano.Failed, match="lost its reader"):
        await kept[0].next(0)
    assert next(source) == b"a"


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


async def test_a_read_with_no_count_is_a_first_one(me: grano.Client) -> None:
    await (stream := me.stream([1, 2])).next()
    with pytest.raises(grano.Invalid, match="given up"):
        await stream.next()


async def test_a_wrong_count_is_invalid(me: grano.Client) -> None:
    with pytest.raises(grano.Invalid, match="another reader"):
        await me.stream([1, 2]).next(1)


@pytest.mark.parametrize("step", ["cancels tasks", "closes generators"])
def test_an_exit_never_passes_for_the_end(step: str) -> None:
    """`asyncio.run` takes both steps, and then runs its loop on."""

    async def main() -> None:
        queue: asyncio.Queue[int | None] = asyncio.Queue()

        async def produce() -> None:
            try:
                for number in range(2):
                    queue.put_nowait(number)
                await asyncio.Event().wait()
            finally:
                queue.put_nowait(None)

        async def chunks() -> AsyncIterator[int]:
            while (chunk := await queue.get()) is not None:
                yield chunk

        async with grano.connect() as me:
            producer, peeked = asyncio.create_task(produce()), chunks()
            await anext(peeked)
            stream, plain = me.stream(peeked), me.stream([1, 2])
            assert await stream.next() == await plain.next() == [1]
            if step == "cancels tasks":
                for task in asyncio.all_tasks() - {asyncio.current_task()}:
                    task.cancel()
            else:
                await asyncio.get_running_loop().shutdown_asyncgens()
            for _ in range(2):
                with pytest.raises(grano.Failed, match="exiting"):
                    await stream.next(1)
            assert await plain.next(1) == [2]
            producer.cancel()

    asyncio.run(main())


@pytest.mark.parametrize("words", ["cannot be sent", "the limit is"])
async def test_an_item_that_cannot_be_sent_is_the_final_error(me: grano.Client, words: str) -> None:
    source = [1, object() if words == "cannot be sent" else bytes(65 << 20), 3]
    called, looped = me.stream(source), grano.items(me.stream(source))
    assert (await called.next(), await anext(looped)) == ([1], 1)
    for _ in range(2):
        with pytest.raises(grano.Failed, match=words):
            await called.next(1)
        with pytest.raises(grano.Failed, match=words):
            await anext(looped)


async def test_a_reader_who_has_gone_takes_no_item(me: grano.Client) -> None:
    queue: asyncio.Queue[str] = asyncio.Queue()
    asked, closed = asyncio.Event(), asyncio.Event()

    async def jobs() -> AsyncIterator[str]:
        try:
            asked.set()
            yield await queue.get()
        finally:
            closed.set()

    with me.stream(jobs()) as stream:
        first = stream.next()
        await asked.wait()
        grano.cancel(first)
    async with asyncio.timeout(20):
        with pytest.raises(grano.Cancelled):
            await first
        await closed.wait()
        queue.put_nowait("job")
        assert await me.stream(jobs()).next() == ["job"]


async def test_a_generator_that_was_cancelled_never_passes_for_an_empty_one(me: grano.Client) -> None:
    asked, closed = asyncio.Event(), asyncio.Event()

    async def slow() -> AsyncIterator[int]:
        try:
            asked.set()
            yield await asyncio.Future[int]()
        finally:
            closed.set()

    with me.stream(chunks := slow()) as stream:
        first = stream.next()
        await asked.wait()
        grano.cancel(first)
    await asyncio.wait_for(closed.wait(), 20)
    with pytest.raises(grano.Failed, match="an earlier stream"):
        await me.stream(chunks).next()


async def test_a_generator_keeps_its_context_and_its_task(me: grano.Client) -> None:
    user = contextvars.ContextVar[str]("user")

    def names() -> Iterator[str]:
        yield user.get()
        token = user.set("Bob")
        yield from (user.get() for _ in range(2))
        user.reset(token)

    async def slow_names() -> AsyncIterator[str]:
        task = asyncio.current_task()
        for name in names():
            yield name
            assert asyncio.current_task() is task

    user.set("Alice")
    for stream in me.stream(names()), me.stream(slow_names()):
        assert [name async for name in grano.items(stream)] == ["Alice", "Bob", "Bob"]
