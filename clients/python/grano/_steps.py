"""Nothing tells how much code a reply or a method sets off, or when. So each gets a pass of the loop."""

import asyncio
import contextvars
import math
import time
from collections import deque
from collections.abc import Callable


class Steps:
    def __init__(
        self, loop: asyncio.AbstractEventLoop, serve: Callable[[], None], turn: Callable[[], None]
    ) -> None:
        """`serve` comes before each step. `turn` may start a method."""
        self._loop = loop
        self._serve = serve
        self._turn = turn
        self._context = contextvars.copy_context()
        self._line: deque[asyncio.Future[None]] = deque()
        # From then on the turn no longer waits for the line to empty, but alternates with it.
        self._turn_at = math.inf
        self._was_turn = False
        self._is_pass_due = False

    def admit(self, waiter: asyncio.Future[None]) -> None:
        """Wakes it in its order, in a pass of its own."""
        self._line.append(waiter)
        self._ask_for_pass()

    def ask_for_turn(self, patience: float) -> None:
        """For so many seconds, those in the line go first, so that their next calls leave together."""
        self._turn_at = min(self._turn_at, time.monotonic() + patience)
        self._ask_for_pass()

    def _ask_for_pass(self) -> None:
        if not self._is_pass_due:
            self._is_pass_due = True
            self._loop.call_soon(self._pass, context=self._context)

    def _pass(self) -> None:
        try:
            self._serve()
            self._step()
        finally:
            self._is_pass_due = False
            if self._line or self._turn_at < math.inf:
                self._ask_for_pass()

    def _step(self) -> None:
        while self._line and self._line[0].done():
            self._line.popleft()
        self._was_turn = not self._line or (not self._was_turn and time.monotonic() >= self._turn_at)
        if self._was_turn:
            self._turn_at = math.inf
            self._turn()
        else:
            self._line.popleft().set_result(None)
