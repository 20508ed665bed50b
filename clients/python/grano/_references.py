"""References, replies, and the values that hold them.

Their own members start with an underscore, so that any other name can be a method's.
"""

import asyncio
import contextlib
import contextvars
import dataclasses
import itertools
import time
import weakref
from collections.abc import Callable, Generator, Sequence
from copy import copy
from functools import partial
from typing import TYPE_CHECKING, Any, Generic, Self, TypeVar

import msgpack

from ._engine import Body, Engine
from ._errors import Error, Failed, Invalid
from ._tries import Beginning, Tries

T_co = TypeVar("T_co", covariant=True)

_REFERENCE = 0
_BIG_INTEGER = 2
_SOME = 6
_MAX_DEPTH = 128
# Keys that collide take the square of their number, which is little in a smaller body or map.
_LARGE_BYTES = 4096
_LARGE_PAIRS = 64
# The processor time that a body's maps get, beyond what each sound key takes.
_HASHING_SECONDS = 1.0
_SECONDS_PER_KEY = 2e-7
_READING_ERRORS = IndexError, RecursionError, TypeError, ValueError

# Those of each `retry` that the running code is an attempt of.
retries: contextvars.ContextVar[tuple[Tries, ...]] = contextvars.ContextVar("grano retries", default=())


class Ref:
    """The permission to call one object, wherever it is.

    Awaiting it waits until it is no longer a promise. `with` releases it at the end of the block.
    A subclass that declares methods serves as the type of a reference, and is never instantiated.
    """

    __slots__ = ("__weakref__", "_engine")
    _engine: Engine

    def _get_id(self) -> int:
        raise NotImplementedError

    def _stand_in(self) -> int:
        """The same, but a reply that has failed has one too, which is broken and counts its losses."""
        return self._get_id()

    def _note_heard(self) -> None:
        """If it is a reply, its failure will reach the program, by itself or as that of a call on it."""

    def _release(self) -> None:
        raise NotImplementedError

    def _invoke(self, method: str, *values: object) -> Any:
        return start_call(self, method, values)

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            if name[:1] == "_":
                raise AttributeError(name)
            return partial(self._invoke, name)

    def __await__(self) -> Generator[Any, None, Self]:
        yield from ask("Settled", self).__await__()
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._release()

    def __reduce__(self) -> str:
        """Makes a copy the reference itself, and a pickle an error."""
        return "a live reference"


class AnyRef(Ref):
    """The type of a reference whose methods are not known. Any name can be called."""

    if TYPE_CHECKING:

        def __getattr__(self, name: str) -> Callable[..., Any]: ...


class Reply(Generic[T_co]):
    """A call that is under way. Cancelling a task that awaits it cancels the call."""

    __slots__ = ()

    def __await__(self) -> Generator[Any, None, T_co]:
        raise NotImplementedError


class Handle(Ref):
    __slots__ = ("_id",)

    def __init__(self, engine: Engine, new: int) -> None:
        self._engine = engine
        self._id: int | None = new

    def _get_id(self) -> int:
        if self._id is None:
            raise Invalid("the reference has been released")
        return self._id

    def _release(self) -> None:
        if self._id is not None:
            self._engine.tell("Drop", self._id)
        self._id = None

    def __del__(self) -> None:
        if self._id is not None:
            self._engine.collected.append(self._id)


class Made(Handle):
    """A stream that this client makes, as the calls that pass it see it."""

    __slots__ = ("_beginning", "_call_failed")

    def __init__(
        self,
        engine: Engine,
        new: int,
        beginning: Beginning,
        call_failed: weakref.ref[Callable[[Error], None]],
    ) -> None:
        super().__init__(engine, new)
        self._beginning, self._call_failed = beginning, call_failed


class Pending(Ref, Reply[Any]):
    """A reply, which also stands for its result in case that is a reference."""

    __slots__ = (
        "_error",
        "_is_released",
        "_items_before",
        "_method",
        "_on_failure",
        "_piped",
        "_value",
        "_wait",
        "_waiters",
    )
    _wait: int

    def __init__(self, engine: Engine, method: str | None = None) -> None:
        self._engine = engine
        # What to log its failure as, unless the program has shown that it will hear of it.
        self._method = method
        self._value: object = None
        self._error: Error | None = None
        # If the result is a list that cannot be read whole.
        self._items_before: Sequence[Any] = ()
        # The reference to its result, until that has come and is a reference.
        self._piped: Handle | None = None
        self._is_released = False
        # For the streams among its arguments. Their references would keep them open.
        self._on_failure: Sequence[weakref.ref[Callable[[Error], None]]] = ()
        # It is `None` once the result has come.
        self._waiters: list[asyncio.Future[None]] | None = []

    def __await__(self) -> Generator[Any, None, Any]:
        self._note_heard()
        # Another loop's code is about to hear that it cannot use this client.
        if self._waiters is not None or asyncio.get_running_loop() is self._engine.loop:
            try:
                yield from self._ended()
            except asyncio.CancelledError:
                self._cancel()
                raise
        if self._error is not None:
            raise self._new_error(self._error)
        return self._value

    def _ended(self) -> asyncio.Future[None]:
        waiter = self._engine.loop.create_future()
        if self._waiters is None:
            self._engine.steps.admit(waiter)
        else:
            self._waiters.append(waiter)
        return waiter

    def _get_id(self) -> int:
        if self._is_released:
            raise Invalid("the reference has been released")
        if self._waiters is not None:
            self._piped = self._piped or Handle(self._engine, self._engine.make("Pipe", self._wait))
            return self._piped._get_id()
        if self._error is not None:
            raise self._new_error(self._error)
        if isinstance(self._value, Handle):
            return self._value._get_id()
        raise Invalid("the result is not a reference")

    def _stand_in(self) -> int:
        try:
            return self._get_id()
        except Error as why:
            if self._is_released or self._waiters is not None or isinstance(self._value, Handle):
                raise
            fields = type(why).__name__, str(why), why.is_lost_forward
        self._piped = self._piped or Handle(self._engine, self._engine.make("Unpiped", *fields))
        return self._piped._get_id()

    def _note_heard(self) -> None:
        if self._method is not None and self._error is not None:
            self._engine.unheard.remove(self)
        self._method = None

    @staticmethod
    def _new_error(error: Error) -> Error:
        """One that was kept and raised would keep the caller's frames, and so her references, in a cycle."""
        return copy(error)

    def _cancel(self) -> None:
        if self._waiters is not None:
            self._note_heard()
            self._engine.tell("Cancel", self._wait)

    def _release(self) -> None:
        self._is_released = True
        if isinstance(self._value, Handle):
            self._value._release()
        elif self._piped is not None and self._waiters is None:
            self._piped._release()

    def _finish(self, outcome: Body | Error) -> None:
        if isinstance(outcome, Error):
            self._error = self._new_error(outcome)
            for tell in filter(None, [it() for it in self._on_failure]):
                tell(outcome)
        else:
            try:
                self._value = from_body(self._engine, outcome)
            except _Unreadable as error:
                self._error, self._items_before = Failed(*error.args), error.before
        if self._piped is not None and isinstance(self._value, Handle):
            self._piped._release()
        if self._error is not None and self._method is not None:
            self._engine.unheard.add(self, self._method, self._error)
        waiters, self._waiters = self._waiters, None
        if self._is_released:
            self._release()
        for waiter in waiters or ():
            self._engine.steps.admit(waiter)


def start_call(
    target: Ref,
    method: str,
    values: tuple[object, ...],
    timeout_ms: float | None = None,
    start_within_ms: float | None = None,
) -> Pending:
    engine = target._engine
    reply = Pending(engine, method)
    target._note_heard()
    try:
        passed: list[Made] = []
        called, body = target._get_id(), to_body(engine, list(values), passed)
        reply._wait = engine.wait(reply._finish, "Call", called, method, body, timeout_ms, start_within_ms)
        if passed:
            reply._on_failure = [it._call_failed for it in passed]
            for stream, tries in itertools.product(passed, retries.get()):
                tries.add(method, body[0], stream._beginning)
    except Error as error:
        reply._finish(error)
    return reply


def start_wait(
    engine: Engine, name: str, fields: Callable[[], list[object]], method: str | None = None
) -> Pending:
    """An error in making `fields` becomes its result."""
    reply = Pending(engine, method)
    try:
        reply._wait = engine.wait(reply._finish, name, *fields())
    except Error as error:
        reply._finish(error)
    return reply


def ask(name: str, reference: Ref, method: str | None = None) -> Pending:
    return start_wait(reference._engine, name, lambda: [reference._stand_in()], method)


def id_in(engine: Engine, reference: Ref) -> int:
    """The id under which `engine` knows a reference that is passed to it."""
    if reference._engine is not engine:
        raise Invalid("the reference belongs to another client")
    try:
        return reference._get_id()
    except Error as error:
        # Its own kind is about another call.
        raise Invalid(f"a reference cannot be passed: {error}") from error


def to_body(engine: Engine, value: object, passed: list[Made] | None = None) -> Body:
    """It adds this client's own streams to `passed`."""
    ids: list[int] = []

    def plain(item: object) -> object:
        if isinstance(item, Ref):
            ids.append(id_in(engine, item))
            if passed is not None and isinstance(item, Made):
                passed.append(item)
            return msgpack.ExtType(_REFERENCE, (len(ids) - 1).to_bytes(4))
        if isinstance(item, int):
            if -(1 << 63) <= item < 1 << 64:
                return int.__int__(item)
            return msgpack.ExtType(
                _BIG_INTEGER, item.to_bytes(max(item, ~item).bit_length() // 8 + 1, signed=True)
            )
        if isinstance(item, str):
            return str.__str__(item)
        if isinstance(item, float):
            return float(item)
        if isinstance(item, bytes | bytearray):
            return memoryview(item)
        # A subclass's own fields would be lost.
        if isinstance(item, list | tuple | set | frozenset | dict) and not getattr(item, "__dict__", None):
            return dict(item.items()) if isinstance(item, dict) else list(item)
        if dataclasses.is_dataclass(item) and not isinstance(item, type):
            return {field.name: getattr(item, field.name) for field in dataclasses.fields(item)}
        raise Invalid(f"a {type(item).__name__} cannot be sent: send plain data, or host it")

    try:
        return msgpack.packb(value, default=plain, strict_types=True), ids
    except ValueError as error:
        raise Invalid(f"the value cannot be sent: {error}") from error


class _Unreadable(Invalid):
    def __init__(self, why: Exception, before: list[object]) -> None:
        super().__init__(f"the value cannot be read: {why!r}")
        self.before = before


def from_body(engine: Engine, body: Body) -> Any:
    references = [Handle(engine, new) for new in body[1]]

    def extension(code: int, data: bytes) -> object:
        if code == _REFERENCE:
            if len(data) != 4:
                raise ValueError("it names a reference that was not sent")
            return references[int.from_bytes(data)]
        if code == _SOME:
            _check_some(data)
        return int.from_bytes(data, signed=True) if code == _BIG_INTEGER else msgpack.ExtType(code, data)

    to_dict = _to_dict if len(body[0]) < _LARGE_BYTES else _LargeMaps().to_dict
    options: dict[str, Any] = {"ext_hook": extension, "object_pairs_hook": to_dict, "strict_map_key": False}
    try:
        return msgpack.unpackb(body[0], **options)
    except _READING_ERRORS as error:
        before: list[object] = []
        reader = msgpack.Unpacker(max_buffer_size=len(body[0]), **options)
        reader.feed(body[0])
        with contextlib.suppress(msgpack.OutOfData, *_READING_ERRORS):
            for _ in range(reader.read_array_header()):
                before.append(reader.unpack())
        raise _Unreadable(error, before) from error


def _check_some(inner: bytes) -> None:
    """The program may pass it on unopened, beside references of its own."""
    for _ in range(_MAX_DEPTH):
        value = msgpack.unpackb(inner, max_array_len=0, max_map_len=0)
        if value is None:
            return
        if not isinstance(value, msgpack.ExtType) or value.code != _SOME:
            break
        inner = value.data
    raise ValueError("an extension of type 6 may hold only nil, or another of its type")


def _to_dict(pairs: list[tuple[object, object]]) -> dict[object, object]:
    return _checked({_to_key(key): value for key, value in pairs}, pairs)


def _checked(entries: dict[object, object], pairs: list[tuple[object, object]]) -> dict[object, object]:
    if len(entries) < len(pairs):
        raise ValueError("a map has keys that Python takes for equal")
    return entries


class _LargeMaps:
    """Python seeds only the hashes of text and bytes, so a sender can choose other keys that collide."""

    def __init__(self) -> None:
        self._seconds = 0.0

    def to_dict(self, pairs: list[tuple[object, object]]) -> dict[object, object]:
        if len(pairs) <= _LARGE_PAIRS or all(isinstance(key, str | bytes) for key, _ in pairs):
            return _to_dict(pairs)
        entries: dict[object, object] = {}
        for start in range(0, len(pairs), _LARGE_PAIRS):
            part, began = _to_dict(pairs[start : start + _LARGE_PAIRS]), time.thread_time()
            entries |= part
            self._seconds += time.thread_time() - began - len(part) * _SECONDS_PER_KEY
            if self._seconds > _HASHING_SECONDS:
                raise ValueError("a map has too many keys whose hashes collide")
        return _checked(entries, pairs)


def _to_key(key: object) -> object:
    return tuple(map(_to_key, key)) if isinstance(key, list) else key
