"""One pass of an event loop may run any number of steps. A thread serves the links meanwhile."""

import asyncio
import threading
import weakref
from collections.abc import Callable

_LOOK_SECONDS = 0.25


class Deputy:
    """Calls `serve` whenever the loop has got to another step. One that is blocked must lose its links."""

    def __init__(self, loop: asyncio.AbstractEventLoop, serve: Callable[[], None]) -> None:
        # The thread ends with a client that is abandoned.
        self._loop = weakref.ref(loop)
        self._serve = weakref.WeakMethod(serve)
        self._stopped = threading.Event()
        self._task: int | None = None
        self._next: int | None = None

    def start(self) -> None:
        threading.Thread(target=self._watch, name="grano", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def _watch(self) -> None:
        while not self._stopped.wait(_LOOK_SECONDS) and self._look():
            pass

    def _look(self) -> bool:
        loop, serve = self._loop(), self._serve()
        if loop is None or serve is None or loop.is_closed():
            return False
        task, following = id(asyncio.current_task(loop)), _next_callback(loop)
        if task != self._task or self._next not in (None, following):
            serve()
        self._task, self._next = task, following
        return True


def _next_callback(loop: asyncio.AbstractEventLoop) -> int | None:
    """Tells steps apart that are no task's. Only asyncio's own loops show it."""
    try:
        return id(loop._ready[0])  # type: ignore[attr-defined]
    except (AttributeError, IndexError):
        return None
