"""The objects of grano-cli's example `desk`."""

from typing import TYPE_CHECKING, Any

from grano import Identity, Ref, Reply

Site = dict[str, str]
"""What clients/cluster.py prints. `alice`, `bob` and `carol` are tickets of desks, each on its own node."""


class Log(Ref):
    if TYPE_CHECKING:

        def append(self, line: int, /) -> Reply[None]: ...
        def read(self) -> Reply[list[int]]: ...
        def stall(self) -> Reply[str]: ...


class Desk(Ref):
    if TYPE_CHECKING:

        def echo(self, value: object, /) -> Reply[Any]: ...
        def typed(self, sample: object, /) -> Reply[object]: ...
        def put(self, name: str, item: Ref, /) -> Reply[None]: ...
        def take(self, name: str, /) -> Log: ...
        def ask(self, target: Ref, method: str, values: list[object], /) -> Reply[dict[str, Any]]: ...
        def is_named(self, item: Ref, identity: Identity, /) -> Reply[bool]: ...
        def new_log(self) -> Log: ...
        def itself(self) -> "Desk": ...


async def misuse(desk: Desk) -> list[int]:
    """The type checker reports each of these comments that is not needed. Nothing runs this."""
    desk.absent()  # type: ignore[attr-defined]
    desk.new_log().append("one")  # type: ignore[arg-type]
    desk.new_log().read().read()  # type: ignore[attr-defined]
    return await (await desk.new_log()).read()
