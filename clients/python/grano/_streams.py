"""A stream is a reference whose `next` gives a list of items, or `None` at the end."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncGenerator
from copy import copy
from typing import TYPE_CHECKING, Any, Generic, NoReturn, TypeVar, cast

from ._errors import Cancelled, Error, Failed, Invalid, NotDelivered, OutcomeUnknown, Overloaded, Revoked
from ._references import Pending, Ref, Reply

T = TypeVar("T")

_PAUSE_SECONDS = 0.2


class Stream(Ref, Generic[T]):
    """The type of what a method returns for a Rust `Stream`. Read it with `items`."""

    if TYPE_CHECKING:

        def next(self, seen: int | None = None, /) -> Reply[list[T] | None]: ...


def items(stream: Stream[T]) -> AsyncGenerator[T, None]:
    """As in `async for line in items(doc.follow())`. It releases the stream when the loop ends.

    A wait that is cancelled loses no item. An error is final: each later read raises it again.
    """
    return _Items(stream)


class _Items(AsyncGenerator[T, None]):
    """A real generator would say that it is done after an error or a cancellation too."""

    def __init__(self, stream: Stream[T]) -> None:
        self._stream = stream
        self._source: Stream[T] | None = None
        self._asking: Pending | None = None
        self._batch: deque[T] = deque()
        self._seen = 0
        self._reading = asyncio.Lock()
        self._failure: Failed | None = None
        # The first way in which it stopped.
        self._ending: Exception | None = None

    async def asend(self, _: None, /) -> T:
        async with self._reading:
            while self._ending is None:
                try:
                    if self._source is None:
                        if isinstance(self._stream, Pending):
                            # A cancelled wait must not cancel the call that makes the stream.
                            await self._stream._ended()
                        self._source = await self._stream
                        self._source._engine.tell("Read", self._source._get_id())
                    if self._batch:
                        engine = self._source._engine
                        engine.steps.admit(woken := engine.loop.create_future())
                        await woken
                        return self._batch.popleft()
                    await self._fill(self._source)
                except Error as error:
                    self._end(error)
        raise copy(self._ending)

    async def _fill(self, source: Stream[T]) -> None:
        # A cancelled call is still answered, perhaps with items.
        was_cancelled = self._asking is not None
        self._asking = self._asking or cast(Pending, source.next(self._seen))
        try:
            answer: list[T] | Error | None = await self._asking
        except Error as error:
            answer = copy(error)
            self._batch.extend(self._asking._items_before)
        self._asking = None
        if isinstance(answer, Revoked | NotDelivered | OutcomeUnknown):
            self._end(answer)
        elif self._failure is not None:
            self._end(self._failure)
        elif isinstance(answer, Failed):
            # A call that is revoked while it waits has only that. One more call tells whether that is why.
            self._failure = answer
        elif isinstance(answer, Overloaded):
            await asyncio.sleep(_PAUSE_SECONDS)
        elif isinstance(answer, Error):
            if not (was_cancelled and isinstance(answer, Cancelled)):
                self._end(answer)
        elif answer is None:
            self._end(StopAsyncIteration())
        else:
            self._batch.extend(answer)
            self._seen += len(answer)

    async def athrow(self, error: Any, value: Any = None, _: object = None, /) -> NoReturn:
        self._end(Invalid("the stream was released before its end"))
        raise value if isinstance(value, BaseException) else error

    def _end(self, ending: Exception) -> None:
        # One that has been raised would keep its frames, and so this, in a cycle.
        self._ending = self._ending or copy(ending)
        self._batch.clear()
        if self._source is not None:
            _let_go(self._source, self._asking)

    def __del__(self) -> None:
        """It hears nothing else of a `break`. The collector runs on any thread, and after the loop's end."""
        if self._source is not None and self._ending is None:
            with contextlib.suppress(RuntimeError):
                self._source._engine.loop.call_soon_threadsafe(_let_go, self._source, self._asking)


def _let_go(source: Ref, asking: Pending | None) -> None:
    if asking is not None:
        asking._cancel()
    source._release()
