"""A task whose first step runs at once. Python has `eager_start` for that only from 3.12."""

import asyncio
import contextvars
from collections.abc import Coroutine, Generator
from typing import Any


def start_now(coroutine: Coroutine[Any, None, None], context: contextvars.Context) -> asyncio.Task[None]:
    """No task may be running."""
    loop = asyncio.get_running_loop()
    started = _Started(coroutine)
    task = asyncio.Task(started, loop=loop, context=context)
    # `asyncio.timeout` and `TaskGroup` ask for the current task. These two are documented for this purpose.
    asyncio._enter_task(loop, task)
    try:
        started.first_step = [awaited := context.run(coroutine.send, None)]
        if awaited is not None:
            # As a task does, or nobody else could await it meanwhile.
            awaited._asyncio_future_blocking = False
    except StopIteration:
        started.has_ended = True
    finally:
        asyncio._leave_task(loop, task)
    return task


class _Started(Coroutine[Any, None, None]):
    """Shows its task the step that has been taken already, as if it were new."""

    def __init__(self, coroutine: Coroutine[Any, None, None]) -> None:
        self._coroutine = coroutine
        self.first_step: list[asyncio.Future[object] | None] = []
        self.has_ended = False

    def send(self, value: None, /) -> Any:
        if self.has_ended:
            raise StopIteration
        if not self.first_step:
            return self._coroutine.send(value)
        if (awaited := self.first_step.pop()) is not None:
            awaited._asyncio_future_blocking = True
        return awaited

    def throw(self, *error: Any) -> Any:
        if self.has_ended:
            raise StopIteration
        if self.first_step and (awaited := self.first_step.pop()) is not None:
            awaited.cancel()
        return self._coroutine.throw(*error)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, None, None]:
        raise TypeError("only its task runs it")
