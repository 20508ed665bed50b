"""What can be done with a reference, apart from calling it. As functions, they hide none of its methods."""

from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar, cast

from ._errors import Error, Invalid
from ._references import Handle, Pending, Ref, Reply, ask, start_call, to_body

R = TypeVar("R", bound=Ref)


@dataclass(frozen=True)
class Identity:
    """Which object a reference leads to. It is plain data, and grants nothing."""

    node: bytes
    object: tuple[int, ...]


class Revoker:
    """Ends a share."""

    def __init__(self, handle: Handle) -> None:
        self._handle = handle

    def revoke(self) -> Reply[None]:
        """Once this is answered, no method starts through the share or anything that came out of it."""
        return ask("Revoke", self._handle)


class _View(Ref):
    """A reference whose methods are called in another way."""

    __slots__ = ("_reference", "_send")

    def __init__(self, reference: Ref, send: Callable[[str, tuple[object, ...]], object]) -> None:
        if isinstance(reference, _View):
            raise Invalid("give all of a call's options at once, and none for a one-way message")
        self._engine, self._reference, self._send = reference._engine, reference, send

    def _get_id(self) -> int:
        return self._reference._get_id()

    def _stand_in(self) -> int:
        return self._reference._stand_in()

    def _note_heard(self) -> None:
        self._reference._note_heard()

    def _release(self) -> None:
        self._reference._release()

    def _invoke(self, method: str, *values: object) -> object:
        return self._send(method, values)


class _WithOptions(_View):
    __slots__ = ()


def _bare(reference: Ref) -> Ref:
    if isinstance(reference, _WithOptions):
        raise Invalid("options apply only to calls: give the reference itself, and use asyncio.timeout")
    return reference


def release(reference: Ref) -> None:
    """Lets go of a reference now, as `with` does."""
    reference._release()


def call(reference: Ref, method: str, *values: object) -> Reply[Any]:
    """Calls a method by its name, which may be one that Python cannot spell."""
    return cast(Reply[Any], reference._invoke(method, *values))


def with_options(reference: R, *, timeout: float | None = None, start_within: float | None = None) -> R:
    """As in `with_options(index, timeout=2).search("grano")`. Times are in seconds.

    After `timeout` a call fails with `TimedOut`, or with `Cancelled` if it is known never to start.
    It never starts later than `start_within`, and a late one fails with `Cancelled`.
    """
    times = [None if seconds is None else seconds * 1e3 for seconds in (timeout, start_within)]
    return cast(
        R, _WithOptions(reference, lambda method, values: start_call(reference, method, values, *times))
    )


def oneway(reference: Ref) -> Any:
    """Sends messages that have no reply, as in `oneway(doc).append("x")`. Each raises if it is not queued."""
    engine = reference._engine

    def send(method: str, values: tuple[object, ...]) -> None:
        engine.order("Send", reference._stand_in(), method, to_body(engine, values))

    return _View(reference, send)


def cancel(reply: Reply[object] | Ref) -> None:
    """A call that has not started fails with `Cancelled`. Otherwise its method is told, and still answers."""
    if not isinstance(reply, Pending):
        raise Invalid("expected the reply that a call returned")
    reply._cancel()


async def _failure_of(reply: Pending) -> Error:
    try:
        await reply
    except Error as why:
        return why
    raise AssertionError("it ends only by failing")


def broken(reference: Ref) -> Coroutine[Any, Any, Error]:
    """Waits until a reference breaks or is revoked, and says why. Watching does not keep the object alive."""
    return _failure_of(ask("Broken", reference))


def ready(reference: Ref) -> Reply[None]:
    """Waits until there is room for a message."""
    return ask("Ready", _bare(reference))


def flush(reference: Ref) -> Reply[None]:
    """Confirms that every message which was sent on the reference before has started. See `Error.lost`."""
    return ask("Flush", _bare(reference), "flush")


async def identity(reference: Ref) -> Identity:
    """Says which object a reference leads to, once it has settled."""
    fields = await ask("Identity", reference)
    return Identity(fields["node"], tuple(fields["object"]))


def narrow(reference: R, role: str) -> R:
    """A reference that allows only what this role does, as does whatever comes out of it. Its host checks."""
    engine = reference._engine
    return cast(R, Handle(engine, engine.make("Narrow", _bare(reference)._stand_in(), role)))


def expires_in(reference: R, seconds: float) -> R:
    """A reference that is revoked this long from now, with whatever has crossed it. Its host checks."""
    engine = reference._engine
    return cast(R, Handle(engine, engine.make("ExpiresIn", _bare(reference)._stand_in(), seconds * 1e3)))


def revocable(reference: R) -> tuple[R, Revoker]:
    """Shares an object that this client hosts. Whatever crosses the share, either way, ends with it."""
    engine = reference._engine
    revoker = engine.new_id()
    shared = Handle(engine, engine.make("Revocable", revoker, reference._stand_in()))
    return cast(R, shared), Revoker(Handle(engine, revoker))
