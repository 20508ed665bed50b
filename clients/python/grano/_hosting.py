"""The objects that a client hosts, and the calls on them."""

import asyncio
import contextvars
import inspect
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from typing import TypeVar, cast

import msgpack

from ._eager import start_now
from ._engine import Body, Engine
from ._errors import Error, Invalid
from ._methods import Methods
from ._references import Handle, Pending, Ref, from_body, id_in, to_body

R = TypeVar("R", bound=Ref)

Roles = Mapping[str, Sequence[str]]

_log = logging.getLogger("grano")


@dataclass(frozen=True)
class Caller:
    """The keys of the peer and the node that sent a call. A caller may act for another."""

    peer: str
    node: str


@dataclass
class _Call:
    engine: Engine
    id: int
    method: str
    wants_reply: bool
    caller: Caller | None
    has_started: bool = False
    is_answered: bool = False

    @cached_property
    def gone(self) -> asyncio.Future[Error]:
        return self.engine.loop.create_future()

    def answer(self, value: object) -> None:
        """It raises if the value cannot be sent, and the call then still needs its answer."""
        self._end({"Ok": to_body(self.engine, value if self.wants_reply else None)})

    def fail(self, error: BaseException) -> None:
        self._end({"Err": ("Failed" if self.has_started else "Invalid", text_of(error))})
        # Nobody else would hear of a one-way message's failure.
        level = logging.DEBUG if self.wants_reply else logging.ERROR
        _log.log(level, "the method %s failed", self.method, exc_info=error)
        if isinstance(error, KeyboardInterrupt | SystemExit):
            self.engine.loop.call_soon(_raise, error)

    def refuse(self, why: Error) -> None:
        """For a call that has done nothing."""
        self._end({"Err": (type(why).__name__, str(why))})

    async def answer_later(self, result: Awaitable[object]) -> None:
        try:
            value = await result
            self.answer(await value if isinstance(value, Pending) else value)
        except GeneratorExit:
            raise
        except BaseException as error:
            self.fail(error)

    def _end(self, result: dict[str, Body | tuple[str, str]]) -> None:
        # A method of the package's own may have answered by itself.
        if not self.is_answered:
            self.engine.tell("Answer", self.id, result)
        self.is_answered = True


def text_of(error: BaseException) -> str:
    """If this raised in its turn, the call would never be answered."""
    try:
        return str(error).encode(errors="replace").decode() or type(error).__name__
    except Exception:
        return type(error).__name__


def _raise(error: BaseException) -> None:
    raise error


_serving: contextvars.ContextVar[_Call | None] = contextvars.ContextVar("grano call", default=None)


class Objects:
    def __init__(self, public_only: bool, relays: Sequence[str]) -> None:
        self.engine = Engine(self, public_only, relays)
        self._objects: dict[int, Methods] = {}
        self._on_free: dict[int, Callable[[], None]] = {}
        self._late: dict[int, tuple[_Call, asyncio.Task[None]]] = {}

    def add(self, hosted: object, name: str, roles: Roles, on_free: Callable[[], None] | None = None) -> int:
        """Returns the id of a reference to it."""
        methods = Methods(hosted)
        new = self.engine.make("Host", name, list(methods.offered), methods.withheld, list(roles.items()))
        self._objects[new] = methods
        if on_free is not None:
            self._on_free[new] = on_free
        return new

    def deliver(self, delivery: bytes) -> None:
        """The method starts here and now. One that was queued could start after a revocation."""
        number, hosted, method, body, wants_reply, caller = msgpack.unpackb(delivery)
        call = _Call(self.engine, number, method, wants_reply, caller and Caller(*caller))
        context = contextvars.copy_context()
        context.run(_serving.set, call)
        try:
            start = self._objects[hosted][method].bind(from_body(self.engine, body))
            call.has_started = True
            result = context.run(start)
            if inspect.isawaitable(result) and not isinstance(result, Handle):
                task = start_now(call.answer_later(result), context)
                self._late[number] = call, task
                task.add_done_callback(lambda _: self._late.pop(number))
            else:
                call.answer(result)
        except BaseException as error:
            call.fail(error)

    def caller_gone(self, call: int, why: Error) -> None:
        if call in self._late:
            self._late[call][0].gone.set_result(why)

    def free(self, hosted: int) -> None:
        del self._objects[hosted]
        if hosted in self._on_free:
            self._on_free.pop(hosted)()

    def running_call(self) -> int | None:
        call = _serving.get()
        return call.id if call is not None and call.engine is self.engine and not call.is_answered else None

    def stop(self) -> None:
        self.engine.stop()
        for hosted in list(self._objects):
            self.free(hosted)
        for _, task in self._late.values():
            task.cancel()


def current_call() -> _Call:
    call = _serving.get()
    if call is None or call.is_answered:
        raise Invalid("no call is being served")
    return call


def carry_call() -> Callable[[], object]:
    """The result makes the context that runs it part of the call that is being served now."""
    return partial(_serving.set, _serving.get())


def caller() -> Caller | None:
    """Who sent the call that is being served, unless that is this client."""
    return current_call().caller


async def caller_gone() -> Error:
    """Waits until the caller of the running method cancels, times out, is cut off or is revoked."""
    return await asyncio.shield(current_call().gone)


def outright(reference: R) -> R:
    """A reference to give or keep for good, though the share that this call came through may end."""
    engine = current_call().engine
    return cast(R, Handle(engine, engine.make("Outright", id_in(engine, reference))))


def while_shared(reference: R) -> R:
    """Keeps a borrowed argument for as long as the share lasts."""
    engine = current_call().engine
    engine.order("WhileShared", id_in(engine, reference))
    return reference
