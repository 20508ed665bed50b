import asyncio
import os
import subprocess

import pytest
from desk import Site

import grano


async def test_a_loop_gets_every_item_and_releases_the_stream(me: grano.Client, site: Site) -> None:
    stream = await me.open(site["carol"]).count(40_000)
    assert [item async for item in grano.items(stream)] == list(range(40_000))
    with pytest.raises(grano.Invalid, match="released"):
        await stream.next()


async def test_a_second_reader_fails(me: grano.Client, site: Site) -> None:
    stream = await me.open(site["carol"]).count(40_000)
    await stream.next()
    with pytest.raises(grano.Invalid, match="another reader"):
        await anext(grano.items(stream))


async def test_a_reader_hears_lines_until_she_is_revoked(me: grano.Client, own_site: Site) -> None:
    plan = me.open(own_site["plan"])
    lines = grano.items(plan.follow())
    await plan.append("one")
    position, line = await anext(lines)
    assert (position[:2], line) == ("1-", "one")
    second = asyncio.ensure_future(anext(lines))
    await plan.read()
    revoke = ["-c", own_site["carolsFolder"], "ticket", "revoke", "carol", own_site["plan"]]
    await asyncio.to_thread(subprocess.check_call, [os.environ["GRANO"], *revoke])
    with pytest.raises(grano.Revoked):
        await second
