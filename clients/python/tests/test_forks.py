import asyncio
import multiprocessing

import pytest
from desk import Site

import grano

FORK = multiprocessing.get_context("fork")


def test_each_child_of_a_fork_has_keys_of_its_own() -> None:
    keys = FORK.SimpleQueue()

    async def report() -> None:
        async with grano.connect() as me:
            keys.put((await grano.identity(me.host(object()))).node)

    asyncio.run(report())
    for _ in range(2):
        (child := FORK.Process(target=lambda: asyncio.run(report()))).start()
        child.join()
    assert len({keys.get() for _ in range(3)}) == 3


async def test_a_child_cannot_use_its_parents_client(me: grano.Client, site: Site) -> None:
    desk = await me.open(site["carol"])

    def send() -> None:
        with pytest.raises(grano.NotDelivered, match="fork"):
            grano.oneway(desk).echo(0)

    (child := FORK.Process(target=send)).start()
    child.join()
    assert (child.exitcode, await desk.echo(1)) == (0, 1)
