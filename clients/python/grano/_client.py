import asyncio
from collections.abc import AsyncIterable, Generator, Iterable, Sequence
from typing import Any, TypeVar, cast, overload

from ._hosting import Objects, Roles
from ._maker import make_stream
from ._reconnecting import Reconnecting
from ._references import AnyRef, Handle, Ref, Reply, start_wait
from ._streams import Stream

R = TypeVar("R", bound=Ref)
T = TypeVar("T")


class Client:
    """A node with one peer and new keys. It only dials out.

    Where a method takes a `kind`, that is the type of its reference. It is only for type checkers.
    """

    def __init__(self, objects: Objects) -> None:
        self._objects = objects
        self._engine = objects.engine
        self._closing: asyncio.Task[None] | None = None

    @overload
    def open(self, ticket: str) -> AnyRef: ...
    @overload
    def open(self, ticket: str, kind: type[R]) -> R: ...
    def open(self, ticket: str, kind: type[Ref] = AnyRef) -> Ref:
        """Opens a ticket, wherever its tenant now is. Calls on the result need not wait for that."""
        return start_wait(self._engine, "Open", lambda: [ticket])

    @overload
    def keep_open(self, ticket: str) -> Reconnecting[AnyRef]: ...
    @overload
    def keep_open(self, ticket: str, kind: type[R]) -> Reconnecting[R]: ...
    def keep_open(self, ticket: str, kind: type[Ref] = AnyRef) -> Reconnecting[Any]:
        """Opens a ticket, and opens it again after every break. It never repeats a call."""
        return Reconnecting(Handle(self._engine, self._engine.make("KeepOpen", ticket)))

    @overload
    def host(self, hosted: object, *, roles: Roles | None = None) -> AnyRef: ...
    @overload
    def host(self, hosted: object, kind: type[R], *, roles: Roles | None = None) -> R: ...
    def host(self, hosted: object, kind: type[Ref] = AnyRef, *, roles: Roles | None = None) -> Ref:
        """Makes a reference to an object. Its holders can call each method that does not start with `_`.

        They can call an inherited one only if its class is marked `@grano.expose`.

        `roles` lists the methods that each role allows, for `grano.narrow`. Every role allows those of "any".
        """
        return Handle(self._engine, self._objects.add(hosted, type(hosted).__name__, roles or {}))

    def stream(self, items: Iterable[T] | AsyncIterable[T]) -> Stream[T]:
        """Makes a stream to pass or return. Each item takes a round trip, so send a file in large chunks."""
        return cast(Stream[T], make_stream(self._objects, items))

    async def close(self) -> None:
        """Delivers the one-way messages, and then breaks all references to and from this client.

        It raises `OutcomeUnknown` if a one-way message may not have started, and waits up to 45 s for a
        reference that one needs. It logs what an earlier break or a revocation has lost unless the program
        has heard of that, and the failed calls that nobody has awaited.
        """
        if self._closing is None:
            # Before the next turn, or a break which that finds would count as an earlier one.
            self._closing = asyncio.create_task(self._stop_after(start_wait(self._engine, "Close", list)))
        await asyncio.shield(self._closing)

    async def _stop_after(self, closed: Reply[None]) -> None:
        try:
            await closed
        finally:
            self._objects.stop()


class Connecting:
    """A client that has yet to start. Use it with `async with`, or await it and call `close` later."""

    _client: Client

    def __init__(self, public_only: bool, relays: Sequence[str]) -> None:
        self._public_only = public_only
        self._relays = relays

    def __await__(self) -> Generator[Any, None, Client]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Client:
        objects = Objects(self._public_only, self._relays)
        await objects.engine.start()
        if self._relays:
            try:
                await start_wait(objects.engine, "Relayed", list)
            except BaseException:
                objects.stop()
                raise
        self._client = Client(objects)
        return self._client

    async def __aexit__(self, *_: object) -> None:
        await self._client.close()


def connect(*, public_only: bool = False, relays: Sequence[str] = ()) -> Connecting:
    """Starts a client on the running event loop.

    With `public_only` it dials only public addresses. Whoever hands it a reference chooses where it dials.

    `relays` are the tickets of relays, through which any node can reach its objects. It starts once one has
    attached it. With two, either may fail.
    """
    return Connecting(public_only, relays)
