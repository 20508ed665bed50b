"""Short steps could outlast a lease, if none of them really waited, or if all ran in one pass of the loop."""

import asyncio
import itertools
import time
from collections import OrderedDict
from collections.abc import Generator
from typing import Any

# After this long, no more of the program's code goes on until the sockets have been served.
_SLICE_SECONDS = 0.01
# Those for which the slice has no time have been woken in vain.
_WOKEN_PER_PASS = 256


class Pace:
    """Awaiting it waits, in order, until there is time for more of the program's code."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        # When the slice began, if one has.
        self._since: float | None = None
        self._is_pass_awaited = False
        self._line: OrderedDict[object, asyncio.Future[None]] = OrderedDict()

    def __await__(self) -> Generator[Any, None, None]:
        # Another loop's code is about to hear that it cannot use this client.
        if asyncio.get_running_loop() is not self._loop or not (self._line or self._is_spent()):
            return
        place = object()
        try:
            while place not in self._line or self._is_spent():
                self._line[place] = self._loop.create_future()
                self._await_pass()
                yield from self._line[place]
        finally:
            del self._line[place]

    def _is_spent(self) -> bool:
        if self._since is None:
            self._since = time.monotonic()
            self._await_pass()
        return time.monotonic() - self._since > _SLICE_SECONDS

    def _await_pass(self) -> None:
        if not self._is_pass_awaited:
            self._is_pass_awaited = True
            self._loop.call_soon(self._passed)

    def _passed(self) -> None:
        self._since, self._is_pass_awaited = None, False
        for waiter in itertools.islice(self._line.values(), _WOKEN_PER_PASS):
            self._await_pass()
            if not waiter.done():
                waiter.set_result(None)
