"""The object that stands for a stream at its maker."""

import asyncio
import contextvars
import inspect
import itertools
import weakref
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from typing import Any, Generic, TypeVar

from ._errors import Failed, Invalid
from ._hosting import carry_call, current_call, text_of

T = TypeVar("T")

_TAKEN = "items of this stream went to another reader, or to a call that was given up"
_CANCELLED = "the program that makes this stream has cancelled it, or is exiting"

# Generators that a cancellation or an error has finished would tell a second stream that they are done.
_cut: weakref.WeakSet[object] = weakref.WeakSet()


class Maker(Generic[T]):
    """Gives an iterable's items to one reader."""

    def __init__(self, items: Iterable[T] | AsyncIterable[T]) -> None:
        self._source: Iterator[T] | _AsyncSource[T] | None = (
            _AsyncSource(aiter(items)) if isinstance(items, AsyncIterable) else iter(items)
        )
        self._context = contextvars.copy_context()
        self._given = 0
        # The next item outlasts a caller who has gone. An empty batch is the end.
        self._batch: list[T] | None = None
        self._pull: asyncio.Task[None] | None = None
        # It is text, since an exception would keep the source's frames.
        self._failure: str | None = None

    async def next(self, seen: int | None = None) -> None:
        call = current_call()
        seen = self._given if seen is None else seen
        if seen == self._given and self._batch is None:
            if isinstance(self._source, _AsyncSource):
                self._pull = self._pull or asyncio.create_task(self._take())
                waits: list[asyncio.Future[Any]] = [self._pull, call.gone]
                await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            else:
                await self._take()
        if call.gone.done():
            call.refuse(call.gone.result())
        elif seen != self._given:
            call.refuse(Invalid(_TAKEN))
        elif self._batch is None:
            # A task that is cancelled before its first step leaves no word.
            raise Failed(self._fail(asyncio.CancelledError()))
        else:
            try:
                call.answer(self._batch or None)
            except Exception as error:
                self._fail(error)
                raise
            if self._batch:
                self._given, self._batch, self._pull = self._given + 1, None, None

    async def _take(self) -> None:
        items = self._source.items if isinstance(self._source, _AsyncSource) else self._source
        is_generator = inspect.isgenerator(items) or inspect.isasyncgen(items)
        try:
            if isinstance(self._source, _AsyncSource):
                self._batch = await self._source.take()
            elif self._source is not None:
                self._context.run(carry_call())
                self._batch = self._context.run(list, itertools.islice(self._source, 1))
            if self._batch == [] and is_generator and items in _cut:
                raise Failed("an earlier stream has ended this generator: make a new one")
        except BaseException as error:
            if is_generator:
                _cut.add(items)
            self._fail(error)
            if not isinstance(error, Exception):
                raise
        if self._batch == []:
            self._let_go()

    def _fail(self, error: BaseException) -> str:
        """Returns the first failure, which is final."""
        self._batch, self._failure = None, self._failure or text_of(error)
        self._let_go()
        return self._failure

    def _let_go(self) -> None:
        """A generator or a file closes once nothing else holds it."""
        if self._pull is not None:
            self._pull.cancel()
        if isinstance(self._source, _AsyncSource):
            self._source.stop()
        self._source = self._pull = None


class _AsyncSource(Generic[T]):
    """At exit, asyncio cancels every task and closes every async generator, which looks like an end.

    So this keeps an idle one of each kind, and believes an end only while both are there.
    """

    def __init__(self, items: AsyncIterator[T]) -> None:
        self.items = items
        self._generator = _endless()
        self._task = asyncio.get_running_loop().create_task(_idle(self._generator))
        self._asked: asyncio.Queue[tuple[Callable[[], object], asyncio.Future[list[T]]]] = asyncio.Queue()
        self._puller: asyncio.Task[list[T]] | None = asyncio.create_task(self._pull_each())

    async def take(self) -> list[T]:
        if self._puller is None:
            raise Failed(_CANCELLED)
        item: asyncio.Future[list[T]] = asyncio.get_running_loop().create_future()
        self._asked.put_nowait((carry_call(), item))
        done, _ = await asyncio.wait([item, self._puller], return_when=asyncio.FIRST_COMPLETED)
        outcome = item if item in done else done.pop()
        if outcome.cancelled():
            raise Failed(_CANCELLED)
        return outcome.result()

    async def _pull_each(self) -> list[T]:
        """As under `async for`, a generator keeps its task and its context from one item to the next."""
        while not self._task.cancelling():
            join_call, item = await self._asked.get()
            join_call()
            try:
                item.set_result([await anext(self.items)])
            except StopAsyncIteration:
                if not self._task.cancelling() and await anext(self._generator, False):
                    return []
                break
        raise Failed(_CANCELLED)

    def stop(self) -> None:
        self._task.cancel()
        if self._puller is not None:
            self._puller.cancel()
        # Its exception would keep this in a cycle.
        self._puller = None


async def _endless() -> AsyncGenerator[bool, None]:
    while True:
        yield True


async def _idle(generator: AsyncGenerator[bool, None]) -> None:
    await anext(generator)
    await asyncio.Event().wait()
