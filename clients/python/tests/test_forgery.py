import random
from collections.abc import Callable

import msgpack
import pytest
from desk import Desk, Site

import grano
from grano._references import from_body


def untrusted(seed: int) -> object:
    """A value with no reference in it, and with much that looks like one."""
    dice = random.Random(seed)

    def data() -> bytes:
        makers: list[Callable[[], bytes]] = [
            lambda: dice.randrange(3).to_bytes(4),
            lambda: b"\xc0",
            lambda: b"\xd6\x00" + dice.randrange(3).to_bytes(4),
            lambda: msgpack.packb(value()),
            lambda: b"\xc0" + data(),
            lambda: dice.randbytes(dice.randrange(8)),
        ]
        return dice.choice(makers)()

    def value() -> object:
        makers: list[Callable[[], object]] = [
            lambda: grano.Extension(0, data()),
            lambda: grano.Extension(6, data()),
            lambda: grano.Extension(dice.randrange(20), data()),
            data,
            lambda: [value(), value()],
            lambda: {"field": value()},
        ]
        return dice.choice(makers)()

    return value()


def count_references(value: object) -> int:
    if isinstance(value, dict):
        return count_references(list(value.items()))
    if isinstance(value, list | tuple):
        return sum(map(count_references, value))
    return isinstance(value, grano.Ref)


async def test_a_message_names_only_the_references_that_it_was_given(me: grano.Client, site: Site) -> None:
    class Bot:
        def echo(self, value: object) -> object:
            return value

        @staticmethod
        def beside(seed: int) -> list[object]:
            return [secret, untrusted(seed), secret]

    desk, secret, own = await me.open(site["carol"], Desk), me.host(object()), me.host(Bot())
    routes: list[Callable[[int], grano.Reply[list[object]]]] = [
        lambda seed: desk.echo(Bot.beside(seed)),
        lambda seed: own.echo(Bot.beside(seed)),
        own.beside,
    ]
    for route in routes:
        passed = 0
        for seed, reply in enumerate([route(seed) for seed in range(1000)]):
            try:
                values = await reply
            except (grano.Invalid, grano.Failed):
                continue
            assert list(map(count_references, values)) == [1, 0, 1], f"seed {seed}"
            passed += 1
        assert 100 < passed < 900


async def test_the_reader_refuses_a_some_that_holds_anything_but_nil(me: grano.Client) -> None:
    def some(inner: bytes) -> bytes:
        return bytes([0xC7, len(inner), 6]) + inner

    # No client sends one, so this goes past the package's exports.
    assert isinstance(from_body(me._engine, (some(some(b"\xc0")), [])), grano.Extension)
    first = b"\xd6" + bytes(5)
    for value in [some(first), some(some(first)), some(b"\xc0" + first), some(b"\x91" + first), some(b"")]:
        with pytest.raises(grano.Invalid):
            from_body(me._engine, (value, []))
