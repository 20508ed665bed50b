"""Reads a stream, which is a reference whose `next` gives a list of items, or `None` at the end."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from typing import TYPE_CHECKING, Generic, TypeVar

from ._errors import Failed, Overloaded
from ._references import Ref, Reply

T = TypeVar("T")

_PAUSE_SECONDS = 0.2


class Stream(Ref, Generic[T]):
    """The type of what a method returns for a Rust `Stream`. Read it with `items`."""

    if TYPE_CHECKING:

        def next(self) -> Reply[list[T] | None]: ...


async def items(stream: Stream[T]) -> AsyncGenerator[T, None]:
    """As in `async for line in items(doc.follow())`. It releases the stream when the loop ends."""
    with await stream as source:
        while (batch := await _next_batch(source)) is not None:
            for item in batch:
                yield item


async def _next_batch(source: Stream[T]) -> list[T] | None:
    try:
        return await source.next()
    except Overloaded:
        await asyncio.sleep(_PAUSE_SECONDS)
        return []
    except Failed:
        # A call that is revoked while it waits has only `Failed`. One more call tells whether that is why.
        with contextlib.suppress(Failed, Overloaded):
            await source.next()
        raise
