"""What a holder can make a client do."""

import types
from collections.abc import Callable

import pytest

import grano

COLLIDING = 2**61 - 1


class Bot:
    def take(self, _: object) -> None:
        pass

    def give(self) -> object:
        return [{}] * 4_000_000


@pytest.mark.parametrize(
    "make", [lambda: [{}] * 4_000_000, lambda: [b""] * 2_000_000, lambda: 1 << 40_000_000]
)
async def test_an_argument_that_would_take_too_much_is_refused_unread(
    me: grano.Client, make: Callable[[], object]
) -> None:
    bot = me.host(Bot())
    with pytest.raises(grano.Invalid, match="bytes of memory"):
        await bot.take(make())
    grano.oneway(bot).take(make())
    with pytest.raises(grano.Invalid, match="1 one-way message did not start"):
        await grano.flush(bot)


async def test_so_is_such_a_result(me: grano.Client) -> None:
    with pytest.raises(grano.Failed, match="bytes of memory"):
        await me.host(Bot()).give()


async def test_a_map_whose_keys_collide_is_refused(me: grano.Client) -> None:
    class Key(int):
        """It is sent as its number, but does not collide here."""

        def __hash__(self) -> int:
            return id(self)

    bot = me.host(Bot())
    with pytest.raises(grano.Invalid, match="collide"):
        await bot.take({Key(count * COLLIDING): None for count in range(9, 40_000)})
    await bot.take({count << 64: None for count in range(100_000)})


async def test_a_module_offers_nothing_that_it_has_imported(me: grano.Client) -> None:
    module = types.ModuleType("tools")
    exec("from os.path import expanduser\ndef greet(): return 'hello'", vars(module))
    assert await me.host(module).greet() == "hello"
    with pytest.raises(grano.Invalid):
        await me.host(module).expanduser("~")
    vars(module)["__all__"] = ["expanduser"]
    assert await me.host(module).expanduser("a") == "a"
    with pytest.raises(grano.Invalid):
        await me.host(module).greet()
