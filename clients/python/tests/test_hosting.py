import asyncio
import functools
import weakref
from collections.abc import Callable
from dataclasses import dataclass

import pytest
from desk import Desk, Site

import grano


class Folder:
    def read(self) -> list[int]:
        return [7]

    def fail(self) -> None:
        raise ValueError("no")

    async def unsendable(self) -> object:
        return self

    def whose(self) -> int | None:
        return len(caller.peer) if (caller := grano.caller()) else None

    @property
    def size(self) -> int:
        raise AssertionError("a property is not even read")

    def _hidden(self) -> None:
        pass


async def test_its_object_is_handed_on_to_a_node_that_it_has_dialled_and_no_other(
    me: grano.Client, site: Site
) -> None:
    alice, bob, folder = await me.open(site["alice"], Desk), await me.open(site["bob"]), me.host(Folder())
    assert await alice.ask(bob, "ask", [folder, "read", []]) == {"Ok": {"Ok": [7]}}
    await alice.put("folder", folder)
    async with grano.connect() as taker:
        taken = await taker.open(site["alice"], Desk).take("folder")
        with pytest.raises(grano.NotDelivered, match="only dials out"):
            await taken.read()


async def test_only_its_public_methods_can_be_called(me: grano.Client, site: Site) -> None:
    alice, folder = me.open(site["alice"], Desk), me.host(Folder())
    for method in ["_hidden", "__init__", "size"]:
        assert (await alice.ask(folder, method, []))["Err"][0] == "Invalid"
    assert await alice.ask(folder, "fail", []) == {"Err": ["Failed", "no"]}
    assert await alice.ask(folder, "whose", []) == {"Ok": 64}
    with pytest.raises(grano.Failed, match="Folder cannot be sent"):
        await folder.unsendable()


async def test_a_decorated_method_can_be_called_and_a_cached_property_cannot(me: grano.Client) -> None:
    class Sums:
        @functools.cache  # noqa: B019
        def double(self, number: int) -> int:
            return number * 2

        @staticmethod
        def one() -> int:
            return 1

        @functools.cached_property
        def size(self) -> int:
            raise AssertionError("a property is not even read")

    sums = me.host(Sums())
    assert await sums.double(await sums.one()) == 2
    with pytest.raises(grano.Invalid):
        await sums.size()


async def test_an_error_that_has_no_text_reaches_its_caller(me: grano.Client) -> None:
    class MuteError(Exception):
        def __str__(self) -> str:
            raise AttributeError

    class Mute:
        def fail(self) -> None:
            raise MuteError

    with pytest.raises(grano.Failed, match="MuteError"):
        await grano.with_options(me.host(Mute()), timeout=5).fail()


async def test_a_revocation_ends_what_was_answered_late_unless_outright(me: grano.Client, site: Site) -> None:
    class Parent:
        async def children(self) -> list[grano.Ref]:
            await me.open(site["carol"], Desk).echo(0)
            return [me.host(Folder()), grano.outright(me.host(Folder()))]

    alice, (shared, revoker) = me.open(site["alice"], Desk), grano.revocable(me.host(Parent()))
    lent, given = (await alice.ask(shared, "children", []))["Ok"]
    assert await alice.ask(lent, "read", []) == {"Ok": [7]}
    await revoker.revoke()
    assert (await alice.ask(lent, "read", []))["Err"][0] == "Revoked"
    assert await alice.ask(given, "read", []) == {"Ok": [7]}
    assert isinstance(await grano.broken(shared), grano.Revoked)
    with pytest.raises(grano.Invalid, match="no call"):
        grano.outright(given)


async def test_no_async_method_starts_after_a_revocation(me: grano.Client) -> None:
    class Door:
        starts = 0

        async def enter(self) -> None:
            Door.starts += 1
            await revoker.revoke()

    shared, revoker = grano.revocable(me.host(Door()))
    shared.enter()
    with pytest.raises(grano.Revoked):
        await shared.enter()
    assert Door.starts == 1


async def test_an_async_method_has_its_task_from_its_first_line(me: grano.Client) -> None:
    signal = asyncio.get_running_loop().create_future()

    class Waiter:
        async def wait(self) -> bool:
            task = asyncio.current_task()
            async with asyncio.timeout(60):
                await signal
            return task is asyncio.current_task()

        async def wake(self) -> None:
            signal.set_result(None)

    waiter = me.host(Waiter())
    assert list(await asyncio.gather(waiter.wait(), waiter.wait(), waiter.wake())) == [True, True, None]


async def test_a_method_hears_that_its_caller_has_timed_out(me: grano.Client) -> None:
    told = asyncio.Event()

    class Silent:
        async def wait(self) -> None:
            await grano.caller_gone()
            told.set()

    with pytest.raises(grano.TimedOut):
        await grano.with_options(me.host(Silent()), timeout=2).wait()
    await told.wait()


async def test_with_and_the_collector_both_release(me: grano.Client, site: Site) -> None:
    freed: asyncio.Queue[str] = asyncio.Queue()

    def host(name: str) -> grano.AnyRef:
        weakref.finalize(folder := Folder(), freed.put_nowait, name)
        return me.host(folder)

    alice = me.open(site["alice"], Desk)
    with host("with") as kept:
        assert await alice.ask(host("collected"), "read", []) == {"Ok": [7]}
        assert await freed.get() == "collected"
        assert await kept.read() == [7]
    assert await freed.get() == "with"


async def test_a_function_that_an_instance_holds_cannot_be_called(me: grano.Client) -> None:
    class Door:
        def __init__(self) -> None:
            self.on_open = lambda: "a secret"

    with pytest.raises(grano.Invalid):
        await me.host(Door()).on_open()


async def test_a_decorator_hides_no_extra_argument(me: grano.Client) -> None:
    def logged(method: Callable[..., str]) -> Callable[..., str]:
        @functools.wraps(method)
        def wrapper(*values: object) -> str:
            return method(*values)

        return wrapper

    def with_token(method: Callable[..., str]) -> Callable[..., str]:
        @functools.wraps(method)
        def wrapper(self: object, _token: str, *values: object) -> str:
            return method(self, *values)

        return wrapper

    class Older:
        @logged
        @with_token
        def remove(self, path: str) -> str:
            return path

    older = me.host(Older())
    assert await older.remove("token", "a") == "a"
    with pytest.raises(grano.Invalid, match="it takes 2, not 3"):
        await older.remove("token", "a", True)


async def test_a_method_takes_no_extra_argument_but_none(me: grano.Client) -> None:
    class Older:
        def remove(self, path: str, depth: int = 0) -> str:
            return path

        def count(self, *values: object) -> int:
            return len(values)

    older = me.host(Older())
    assert await older.remove("a") == await older.remove("a", 1, None) == "a"
    assert await older.count(1, None) == 2
    for values in [(), ("a", 1, False)]:
        with pytest.raises(grano.Invalid, match="arguments"):
            await older.remove(*values)


async def test_a_field_is_no_method_though_its_default_is_a_function(me: grano.Client) -> None:
    @dataclass
    class Listener:
        run_query: Callable[[str], object] = lambda _: None

    class Plain:
        run_query: Callable[[str], object] = staticmethod(lambda _: None)

    for hosted in [Listener(str.upper), Listener(), Plain()]:
        with pytest.raises(grano.Invalid, match="no method"):
            await me.host(hosted).run_query("drop")


async def test_a_wrapped_method_stays_and_gets_its_none(me: grano.Client) -> None:
    def with_token(method: Callable[..., object]) -> Callable[..., object]:
        return functools.wraps(method)(lambda self, *values: method(self, *values[1:]))

    class Index:
        def look_up(self) -> int:
            return 1

        @with_token
        def expire(self, days: int | None = 30) -> int | None:
            return days

    vars(index := Index())["look_up"] = functools.lru_cache(Index().look_up)
    assert [await me.host(index).look_up(), await me.host(index).expire("token", None)] == [1, None]


async def test_a_callback_that_replaces_a_method_cannot_be_called(me: grano.Client) -> None:
    class Job:
        def clean_up(self, path: str) -> None: ...

    removed: list[str] = []
    vars(job := Job())["clean_up"] = removed.append
    with pytest.raises(grano.Invalid, match="no method"):
        await me.host(job).clean_up("/")
    assert not removed


async def test_a_wrapped_method_stays_though_a_base_class_annotates_its_name(me: grano.Client) -> None:
    class Base:
        count: Callable[..., int]

    class Cached(Base):
        def __init__(self) -> None:
            vars(self)["count"] = functools.cache(self.count)

        def count(self) -> int:
            return 7

    assert await me.host(Cached()).count() == 7


async def test_a_decorator_is_not_passed_an_extra_none(me: grano.Client) -> None:
    def logged(method: Callable[..., int]) -> Callable[..., int]:
        return functools.wraps(method)(lambda *values: method(*values))

    class Bot:
        @logged
        def purge(self) -> int:
            return 1

    assert await me.host(Bot()).purge(None) == 1


async def test_an_inherited_method_can_be_called_only_if_its_class_is_exposed(me: grano.Client) -> None:
    class Store:
        def wipe(self) -> None:
            raise AssertionError("it is not for holders")

    @grano.expose
    class Board(Store):
        def read(self) -> int:
            return 7

    class Room(Board):
        def say(self) -> str:
            return "said"

    room = me.host(Room())
    assert [await room.say(), await room.read()] == ["said", 7]
    with pytest.raises(grano.Invalid, match="`expose` its class"):
        await room.wipe()
