"""The calls that have failed while nobody awaited them. Each is logged once nobody can, or at the close."""

import logging
import weakref
from collections import deque

from ._errors import Error

_log = logging.getLogger("grano")


class Unheard:
    def __init__(self) -> None:
        self._failures: dict[weakref.ref[object], str] = {}
        # The collector runs on any thread and amid any code, so it only leaves them here for the next turn.
        self._unreachable: deque[weakref.ref[object]] = deque()
        self._is_closed = False

    def add(self, reply: object, method: str, error: Error) -> None:
        self._failures[weakref.ref(reply, self._collect)] = f"{method!r}: {error!r}"

    def remove(self, reply: object) -> None:
        """The program has heard of it after all."""
        self._failures.pop(weakref.ref(reply), None)

    def log_unreachable(self) -> None:
        replies = [self._unreachable.popleft() for _ in range(len(self._unreachable))]
        _log_all([self._failures.pop(it) for it in replies if it in self._failures])

    def close(self) -> None:
        failures, self._failures, self._is_closed = self._failures, {}, True
        _log_all(list(failures.values()))

    def _collect(self, reply: weakref.ref[object]) -> None:
        self._unreachable.append(reply)
        # No turn will come.
        if self._is_closed:
            self.log_unreachable()


def _log_all(failures: list[str]) -> None:
    """A break fails many at once."""
    if len(failures) == 1:
        _log.error("a call that nobody awaited has failed: %s", failures[0])
    elif failures:
        _log.error("%d calls that nobody awaited have failed, such as %s", len(failures), failures[0])
