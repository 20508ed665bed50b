"""Drives the core: gives it commands and turns, and passes its events on.

crates/grano-client/src/seam.rs defines the commands and the events.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, Protocol

import msgpack

from ._core import Core
from ._deputy import Deputy
from ._errors import Error, Invalid, NotDelivered, OutcomeUnknown, to_error
from ._lookups import Lookups
from ._steps import Steps
from ._udp import Place, Udp, resolve
from ._unheard import Unheard

Body = tuple[bytes, list[int]]
Done = Callable[[Body | Error], None]

_NIL = b"\xc0"
# How long a command's turn may wait for those of other callers.
_PATIENCE_SECONDS = 0.01
# The links are served between two steps once they have waited so long.
_SERVE_SECONDS = 0.1


class Hosting(Protocol):
    """What hears about hosted objects."""

    def deliver(self, delivery: bytes) -> None: ...
    def caller_gone(self, call: int, why: Error) -> None: ...
    def free(self, hosted: int) -> None: ...
    def running_call(self) -> int | None: ...


class Engine:
    def __init__(self, hosting: Hosting, public_only: bool, relays: Sequence[str]) -> None:
        self.loop = asyncio.get_running_loop()
        self.steps = Steps(self.loop, self._serve_if_due, self._turn)
        self.new_id = itertools.count(1).__next__
        # The collector runs on any thread and amid any code, so it only leaves ids here for the next turn.
        self.collected: deque[int] = deque()
        self.unheard = Unheard()
        self._thread = threading.get_ident()
        self._hosting = hosting
        self._core: Core | None = Core(hosting.deliver, public_only, relays)
        self._why_stopped = "the client has closed"
        self._pack = msgpack.Packer().pack
        self._udp = Udp(lambda place, datagram: self.tell("Receive", place, datagram))
        self._deputy = Deputy(self.loop, self._serve_if_due)
        # It keeps the deputy out of a turn, and away from sockets that are being closed.
        self._driving = threading.Lock()
        self._served_at = 0.0
        self._waits: dict[int, Done] = {}
        # A new link's lease runs while its hint is looked up, so that must not wait for the loop.
        self._lookups = Lookups()
        self._found: deque[bytes] = deque()
        self._timer: asyncio.TimerHandle | None = None
        # uvloop's handle does not always know that.
        self._timer_at = 0.0
        _engines.add(self)

    async def start(self) -> None:
        await self._udp.open()
        self._deputy.start()

    def stop(self) -> None:
        self._deputy.stop()
        with self._driving:
            self._core = None
        self._udp.close()
        self._lookups.stop()
        while self._waits:
            self._waits.popitem()[1](OutcomeUnknown(self._why_stopped))
        self.unheard.close()

    def disown(self) -> None:
        """In the child of a fork, where it could take the parent's replies for its own."""
        # Another thread may have been inside the core, so that is not dropped.
        _disowned.append(self._core)
        self._core, self._driving = None, threading.Lock()
        self._why_stopped = "a client cannot be used after a fork: connect again in the new process"

    def order(self, name: str, *fields: object) -> None:
        if self._core is None:
            raise NotDelivered(self._why_stopped)
        if threading.get_ident() != self._thread:
            raise Invalid("a client and its references can be used only on the thread of its event loop")
        command: dict[str, object] = {name: fields}
        if (call := self._hosting.running_call()) is not None:
            command = {"Within": (call, command)}
        failure = self._core.command(self._pack(command))
        self.steps.ask_for_turn(_PATIENCE_SECONDS)
        if failure != _NIL:
            raise to_error(*msgpack.unpackb(failure))

    def tell(self, name: str, *fields: object) -> None:
        """For an order that no longer matters once the client has closed."""
        if self._core is not None:
            self.order(name, *fields)

    def make(self, name: str, *fields: object) -> int:
        new = self.new_id()
        self.order(name, new, *fields)
        return new

    def wait(self, done: Done, name: str, *fields: object) -> int:
        wait = self.make(name, *fields)
        self._waits[wait] = done
        return wait

    def _serve_if_due(self) -> None:
        """Either thread may call it."""
        if time.monotonic() - self._served_at < _SERVE_SECONDS or not self._driving.acquire(blocking=False):
            return
        try:
            if (core := self._core) is not None:
                self._give_found(core)
                self._udp.read_now(lambda *fields: core.command(msgpack.packb({"Receive": fields})))
                for event in msgpack.unpackb(core.command(b"\xa5Serve")):
                    self._handle(*event.popitem())
            self._served_at = time.monotonic()
        finally:
            self._driving.release()

    def _turn(self) -> None:
        if self._core is None:
            return
        self.unheard.log_unreachable()
        while self.collected:
            self.order("Drop", self.collected.popleft())
        with self._driving:
            self._give_found(self._core)
            events, after_ms = msgpack.unpackb(self._core.command(b"\xa4Turn"))
        if after_ms == 0:
            self.steps.ask_for_turn(0)
        else:
            self._wake_after(after_ms)
        for event in events:
            self._handle(*event.popitem())

    def _wake_after(self, after_ms: float) -> None:
        due = self.loop.time() + after_ms / 1e3
        if self._timer is None or due < self._timer_at - 1e-3:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at = due
            self._timer = self.loop.call_at(due, self._wake)

    def _wake(self) -> None:
        self._timer = None
        self.steps.ask_for_turn(0)

    def _handle(self, event: str, fields: list[Any]) -> None:
        if event == "Done":
            wait, outcome = fields
            self._waits.pop(wait)(outcome.get("Ok") or to_error(*outcome["Err"]))
        elif event == "Transmit":
            (host, port), datagram = fields
            self._udp.send((host, port), datagram)
        elif event == "Freed":
            self._hosting.free(*fields)
        elif event == "CallerGone":
            self._hosting.caller_gone(fields[0], to_error(*fields[1]))
        elif event == "Untold":
            self.loop.call_soon(logging.getLogger("grano").warning, "%s", *fields)
        elif event == "Resolve":
            self._lookups.start(fields[0], self._look_up)

    def _look_up(self, hint: str) -> None:
        result: dict[str, list[Place] | str]
        try:
            result = {"Ok": resolve(hint)}
        except (OSError, ValueError) as error:
            result = {"Err": str(error)}
        self._found.append(msgpack.packb({"Resolved": (hint, result)}))
        # The loop may have closed.
        with contextlib.suppress(RuntimeError):
            self.loop.call_soon_threadsafe(self.steps.ask_for_turn, 0)

    def _give_found(self, core: Core) -> None:
        while self._found:
            core.command(self._found.popleft())


_engines: weakref.WeakSet[Engine] = weakref.WeakSet()
_disowned: list[Core | None] = []


def _disown_all() -> None:
    for engine in _engines:
        engine.disown()


# Windows has no fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_disown_all)
