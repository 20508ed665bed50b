"""A stream is a reference whose `next` gives a list of items, or `None` at the end."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterable, Iterable
from typing import TYPE_CHECKING, Generic, TypeVar

from ._errors import Failed, Invalid, Overloaded
from ._references import Ref, Reply

T = TypeVar("T")

_PAUSE_SECONDS = 0.2
_TAKEN = "items of this stream went to another reader, or to a call that was given up"


class Stream(Ref, Generic[T]):
    """The type of what a method returns for a Rust `Stream`. Read it with `items`."""

    if TYPE_CHECKING:

        def next(self, seen: int | None = None, /) -> Reply[list[T] | None]: ...


async def items(stream: Stream[T]) -> AsyncGenerator[T, None]:
    """As in `async for line in items(doc.follow())`. It releases the stream when the loop ends."""
    seen = 0
    with await stream as source:
        while (batch := await _next_batch(source, seen)) is not None:
            seen += len(batch)
            for item in batch:
                yield item


async def _next_batch(source: Stream[T], seen: int) -> list[T] | None:
    try:
        return await source.next(seen)
    except Overloaded:
        await asyncio.sleep(_PAUSE_SECONDS)
        return []
    except Failed:
        # A call that is revoked while it waits has only `Failed`. One more call tells whether that is why.
        with contextlib.suppress(Failed, Invalid, Overloaded):
            await source.next(seen)
        raise


class Maker(Generic[T]):
    """Gives an iterable's items to one reader."""

    def __init__(self, items: Iterable[T] | AsyncIterable[T]) -> None:
        self._items = aiter(items) if isinstance(items, AsyncIterable) else _each(iter(items))
        self._given = 0
        # Why no more can be given. A generator that has raised would say that it is done.
        self._obstacle: str | None = None

    async def next(self, seen: int | None = None) -> list[T] | None:
        if self._obstacle or seen not in (None, self._given):
            raise Failed(self._obstacle or _TAKEN)
        self._obstacle = _TAKEN
        try:
            batch = [await anext(self._items)]
        except StopAsyncIteration:
            batch = []
        except Exception as error:
            self._obstacle = str(error) or type(error).__name__
            raise
        self._obstacle = None
        self._given += len(batch)
        return batch or None


async def _each(items: Iterable[T]) -> AsyncGenerator[T, None]:
    for item in items:
        yield item
