"""Reads a stream, which is a reference whose `next` gives a list of items, or `None` at the end."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from typing import TYPE_CHECKING, Generic, TypeVar

from ._errors import Failed, Invalid, Overloaded
from ._references import Ref, Reply

T = TypeVar("T")

_PAUSE_SECONDS = 0.2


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
