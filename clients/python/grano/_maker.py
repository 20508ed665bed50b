"""The object that stands for a stream at its maker."""

import asyncio
import contextlib
import contextvars
import itertools
import logging
import weakref
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from typing import Any, Generic, TypeVar

from ._engine import Body, Engine
from ._errors import Cancelled, Error, Failed, Invalid
from ._hosting import Caller, Objects, carry_call, current_call, text_of
from ._owners import claim, forget_unused
from ._references import Handle, Made
from ._tries import Beginning

T = TypeVar("T")

_TAKEN = "items of this stream went to another reader, or to a call that was given up"
_CANCELLED = "the program that makes this stream has cancelled it, or is exiting"
_LEFT = "this stream has lost its reader: make a new one"
_LOST = "a stream took an item after its reader had left, and that item is lost"


def make_stream(objects: Objects, items: Iterable[T] | AsyncIterable[T]) -> Handle:
    # It must not hold the handle, which would then never be collected.
    maker = Maker(objects.engine, items, lambda: objects.engine.tell("Drop", new))
    new: int = objects.add(maker, "Stream", {"any": ["next"]}, on_free=maker._stop)
    return Made(objects.engine, new, maker._beginning, weakref.WeakMethod(maker._call_failed))


class Maker(Generic[T]):
    """Gives an iterable's items to one reader."""

    def __init__(
        self, engine: Engine, items: Iterable[T] | AsyncIterable[T], release: Callable[[], None]
    ) -> None:
        """`release` lets go of the program's own reference."""
        self._engine = engine
        self._release = release
        # The wait that fails if a reader who has given up her own is cut off.
        self._watch: int | None = None
        self._beginning = Beginning()
        self._items: object = items
        self._is_asked = False
        self._waiting = 0
        self._source: Iterator[T] | _AsyncSource[T] | None = (
            _AsyncSource(aiter(items), self._beginning) if isinstance(items, AsyncIterable) else iter(items)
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
        # Only its count tells that a reader has missed an answer, so one that has none is a first read.
        seen = seen or 0
        if seen == self._given:
            self._unwatch()
        if seen == self._given and self._batch is None:
            if isinstance(self._source, _AsyncSource):
                self._pull = self._pull or asyncio.create_task(self._take())
                waits: list[asyncio.Future[Any]] = [self._pull, call.gone]
                self._waiting += 1
                await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
                self._waiting -= 1
            else:
                await self._take()
        if call.gone.done():
            call.refuse(call.gone.result())
            self._withdraw(call.gone.result(), call.caller)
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

    def _withdraw(self, why: Error, reader: Caller | None) -> None:
        if self._waiting == 0 and not isinstance(why, Cancelled):
            # A broken session keeps the stream for a while, and its source must take nothing meanwhile.
            self._stop()
        elif self._waiting == 0 and reader is not None:
            # She may ask again, let go or break. Neither a variable nor her session must hide that.
            self._release()
            self._unwatch()
            with contextlib.suppress(Error):
                self._watch = self._engine.wait(self._watch_ended, "CutOff", reader.peer, reader.node)

    def _watch_ended(self, why: Body | Error) -> None:
        if not isinstance(why, Cancelled):
            self._stop()

    def _unwatch(self) -> None:
        if self._watch is not None:
            self._engine.tell("Cancel", self._watch)
        self._watch = None

    def _call_failed(self, why: Error) -> None:
        # One that nobody has read, or may yet, can be passed again.
        if self._is_asked or not why.did_not_run:
            self._stop()

    def _stop(self) -> None:
        self._unwatch()
        if self._source is not None:
            if self._batch or (isinstance(self._source, _AsyncSource) and self._source.has_item):
                logging.getLogger("grano").error(_LOST)
            self._fail(Failed(_LEFT))

    async def _take(self) -> None:
        try:
            if not self._is_asked:
                self._is_asked = True
                claim(
                    self._items,
                    self._source.items if isinstance(self._source, _AsyncSource) else self._source,
                )
            if isinstance(self._source, _AsyncSource):
                self._batch = await self._source.take()
            elif self._source is not None:
                self._context.run(carry_call())
                self._batch = self._context.run(list, itertools.islice(self._source, 1))
                for item in self._batch:
                    self._beginning.add(item)
            if self._batch == []:
                self._beginning.end()
                self._let_go()
        except BaseException as error:
            self._fail(error)
            if not isinstance(error, Exception):
                raise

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
        self._items = self._source = self._pull = None
        forget_unused()


class _AsyncSource(Generic[T]):
    """At exit, asyncio cancels every task and closes every async generator, which looks like an end.

    So this keeps an idle one of each kind, and believes an end only while both are there.
    """

    def __init__(self, items: AsyncIterator[T], beginning: Beginning) -> None:
        self.items = items
        # The source has given it, and `take` has yet to.
        self.has_item = False
        self._beginning = beginning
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
        self.has_item = False
        return outcome.result()

    async def _pull_each(self) -> list[T]:
        """As under `async for`, a generator keeps its task and its context from one item to the next."""
        while not self._task.cancelling():
            join_call, item = await self._asked.get()
            join_call()
            try:
                batch = [await anext(self.items)]
            except StopAsyncIteration:
                if not self._task.cancelling() and await anext(self._generator, False):
                    return []
                break
            if self._puller is None:
                # It has swallowed its cancellation.
                logging.getLogger("grano").error(_LOST)
            self._beginning.add(batch[0])
            self.has_item = True
            item.set_result(batch)
            del batch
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
