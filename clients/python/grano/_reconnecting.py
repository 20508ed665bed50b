"""A ticket that is kept open, and work that goes on through its breaks."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from copy import copy
from typing import Any, Generic, NoReturn, Self, TypeVar, cast

from ._errors import Error, Failed, Invalid, OutcomeUnknown, Refused, Revoked
from ._references import Handle, Ref, ask, retries
from ._streams import Stream, items
from ._tries import Tries

R = TypeVar("R", bound=Ref)
T = TypeVar("T")

_FIRST_PAUSE_SECONDS = 0.05
_LONGEST_PAUSE_SECONDS = 5.0
# Far less than a host keeps a key for.
_GIVE_UP_SECONDS = 86_400


class _Setbacks:
    """The errors since the last success."""

    def __init__(self) -> None:
        self._pause = _FIRST_PAUSE_SECONDS
        self._has_failed = False

    async def outlast(self, error: Error) -> bool:
        """Pauses and returns true, if another attempt may fare better."""
        # It may be an undone save. The method's own error will come again.
        has_failed = isinstance(error, Failed) and not (error.is_lost_forward or error.awaits_keepers)
        if isinstance(error, Revoked | Refused | Invalid) or (has_failed and self._has_failed):
            return False
        self._has_failed = has_failed
        await asyncio.sleep(self._pause * random.uniform(0.5, 1))
        self._pause = min(2 * self._pause, _LONGEST_PAUSE_SECONDS)
        return True


@contextlib.contextmanager
def _within(tries: Tries) -> Iterator[None]:
    """Runs one try."""
    outer = retries.get()
    retries.set((*outer, tries))
    try:
        yield
    finally:
        retries.set(outer)
        tries.next()


class Reconnecting(Generic[R]):
    """A ticket that is kept open. `with` stops that at the end of the block, and fails whatever waits."""

    def __init__(self, handle: Handle) -> None:
        self._handle, self._id = handle, handle._get_id()

    def get(self) -> R:
        """A reference that has not broken. It waits for one, and fails once the ticket is refused."""
        return cast(R, ask("Current", self._handle))

    async def retry(self, attempt: Callable[[R], Awaitable[T]]) -> T:
        """Runs `attempt` with such a reference, and again after each break, timeout or overload, for a day.

        So its calls must be harmless to repeat, or have the same key each time. An error that `did_not_run`
        holds for every attempt, and any other that ends it is the `__cause__` of an `OutcomeUnknown`.
        A stream of bytes fails unless it begins as it did in the earlier attempts.
        """
        setbacks, may_have_run, end = _Setbacks(), False, time.time() + _GIVE_UP_SECONDS
        tries = Tries()
        while True:
            opened = None
            try:
                with (opened := await self.get()), _within(tries):
                    return await attempt(opened)
            except Error as error:
                if opened is not None and time.time() < end and await setbacks.outlast(error):
                    may_have_run |= not error.did_not_run
                elif may_have_run and error.did_not_run:
                    why = f"an earlier attempt may have run, and the last did not: {error}"
                    raise OutcomeUnknown(why) from error
                else:
                    raise

    def resuming(
        self, after: str | int, follow: Callable[[R, str | int], Stream[tuple[str, T]]]
    ) -> AsyncGenerator[tuple[str, T], None]:
        """Follows a log through restarts and takeovers, with no gap and no repeat.

        `follow` is given the position of the last item, at first `after`. As with `items`, a wait that is
        cancelled loses no item. A revocation or a failure ends it, and each later read raises that again.
        """
        return _Resuming(self, after, follow)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._handle._engine.tell("Unkeep", self._id)


class _Resuming(AsyncGenerator[tuple[str, T], None], Generic[R, T]):
    """A real generator would say that it is done after an error or a cancellation too."""

    def __init__(
        self, kept: Reconnecting[R], after: str | int, follow: Callable[[R, str | int], Stream[tuple[str, T]]]
    ) -> None:
        self._kept, self._after, self._follow = kept, after, follow
        self._each: AsyncGenerator[tuple[str, T], None] | None = None
        self._setbacks = _Setbacks()
        self._reading = asyncio.Lock()
        self._ending: Error | None = None

    async def asend(self, _: None, /) -> tuple[str, T]:
        async with self._reading:
            while self._ending is None:
                opened = None
                try:
                    if self._each is None:
                        with (opened := await self._kept.get()):
                            self._each = items(self._follow(opened, self._after))
                        continue
                    position, item = await anext(self._each)
                except Error as error:
                    is_refused, self._each = self._each is None and opened is None, None
                    if is_refused or not await self._setbacks.outlast(error):
                        self._ending = self._ending or copy(error)
                else:
                    self._after, self._setbacks = position, _Setbacks()
                    return position, item
        raise copy(self._ending)

    async def athrow(self, error: Any, value: Any = None, _: object = None, /) -> NoReturn:
        self._ending = self._ending or Invalid("the stream was released before its end")
        if self._each is not None:
            await self._each.aclose()
        raise value if isinstance(value, BaseException) else error
