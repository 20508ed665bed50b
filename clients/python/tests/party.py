"""Python's maker and reader for crossing.test.ts. It leaves itself in a drawer, and exits with its input."""

import asyncio
import contextlib
import sys
import weakref
from collections.abc import AsyncIterator

import grano


async def numbers(then: str, resumed: asyncio.Event) -> AsyncIterator[object]:
    yield 1
    yield 2
    if then == "fails":
        raise OSError("a bad sector")
    if then == "is unsendable":
        yield object()
        yield 4
    if then == "dies":
        producer = asyncio.create_task(resumed.wait())
        producer.cancel()
        await producer
    if then == "waits":
        await resumed.wait()
        yield 3


class Feed:
    def __init__(self, resumed: asyncio.Event, source: object) -> None:
        self._resumed, self._source = resumed, weakref.ref(source)

    def resume(self) -> None:
        self._resumed.set()

    def is_closed(self) -> bool:
        return self._source() is None


class Reader:
    def __init__(self, stream: grano.Stream[int]) -> None:
        self._items = grano.items(stream)

    async def read(self) -> str:
        try:
            return str(await anext(self._items, "end"))
        except grano.Error as error:
            return f"{type(error).__name__}: {error}"

    async def give_up(self) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.read(), 0.3)

    def close(self) -> None:
        del self._items


class Party:
    def __init__(self, me: grano.Client) -> None:
        self._me = me

    def source(self, then: str) -> list[grano.Ref]:
        source = numbers(then, resumed := asyncio.Event())
        return [self._me.stream(source), self._me.host(Feed(resumed, source))]

    def reader(self, stream: grano.Stream[int]) -> grano.Ref:
        return self._me.host(Reader(stream))


async def main(relay: str, desk: str, name: str) -> None:
    me = await grano.connect(relays=[relay])
    await me.open(desk).put(name, me.host(Party(me)))
    print("ready", flush=True)
    await asyncio.to_thread(sys.stdin.read)


asyncio.run(main(*sys.argv[1:]))
