import asyncio
import copy
import dataclasses
import datetime

import pytest
from desk import Desk, Site

import grano
from grano._errors import to_error
from grano._references import Pending


async def test_values_come_back_as_they_went(me: grano.Client, site: Site) -> None:
    desk = me.open(site["carol"], Desk)
    edges = [
        edge for bits in (31, 63, 64, 127, 200) for edge in (2**bits - 1, 2**bits, -(2**bits), -(2**bits) - 1)
    ]
    for value in [
        [None, True, False, 0, -0.0, 2.0, float("nan"), float("inf"), *edges],
        ["é", "\ufeffmarked", b"", bytes(range(256)) * 1000],
        {1: "one", (2, (3,)): "tuple", "text": {}},
        [grano.Extension(1, b"symbol"), grano.Extension(6, b"\xc0")],
    ]:
        assert repr(await desk.echo(value)) == repr(value)

    fields = {"count": 2**63, "ratio": 2, "big": -(2**100), "data": b"1", "by_number": {1: "one"}}
    assert await desk.typed(dataclasses.make_dataclass("Sample", fields)(**fields)) == {
        **fields,
        "note": None,
    }


async def test_what_cannot_be_sent_is_refused_and_harms_nothing(me: grano.Client, site: Site) -> None:
    desk = await me.open(site["carol"], Desk)
    cycle: list[object] = []
    cycle.append(cycle)
    with me.host(object()) as released:
        pass
    async with grano.connect() as other:
        for value in [datetime.date.min, print, "\ud800", cycle, released, other.host(object())]:
            with pytest.raises(grano.Invalid):
                await desk.echo(value)
    for reply in [
        grano.call(desk, "absent"),
        me.open("no ticket").read(),
        await asyncio.to_thread(desk.echo, 0),
    ]:
        with pytest.raises(grano.Invalid):
            await reply
    with pytest.raises(grano.Failed, match="the drawer is empty"):
        await desk.take("nothing").read()
    assert await copy.deepcopy(desk).echo(1) == await desk.echo(1) == 1


@pytest.mark.parametrize("has_left", [False, True])
async def test_a_reply_is_a_reference_at_once_and_keeps_the_order(
    me: grano.Client, site: Site, has_left: bool
) -> None:
    desk = me.open(site["carol"], Desk)
    log = desk.itself().new_log()
    if has_left:
        grano.oneway(desk).echo(0)
    log.append(0)
    assert await desk.ask(log, "read", []) == {"Ok": [0]}
    log.append(1)
    (await log).append(2)
    assert await log.read() == [0, 1, 2]


async def test_it_gives_a_reference_behind_its_earlier_messages(me: grano.Client, site: Site) -> None:
    with await me.open(site["carol"], Desk).new_log() as log:
        for line in range(200):
            grano.oneway(log).append(line)
        assert await me.open(site["bob"], Desk).ask(log, "read", []) == {"Ok": list(range(200))}


async def test_it_receives_a_reference_from_a_giver_who_closes(me: grano.Client, site: Site) -> None:
    async with grano.connect() as alice:
        given = await alice.open(site["carol"], Desk).new_log()
        await alice.open(site["alice"], Desk).put("gift", given)
        log = await me.open(site["alice"], Desk).take("gift")
        identity = await grano.identity(given)
        assert {await grano.identity(log)} == {identity}
        assert await me.open(site["carol"], Desk).is_named(log, identity)
        for line in range(200):
            grano.oneway(given).append(line)
    assert await log.read() == list(range(200))
    with pytest.raises(grano.NotDelivered, match="closed"):
        await given.read()


async def test_calls_are_cancelled_also_with_their_task(me: grano.Client, site: Site) -> None:
    log = await me.open(site["carol"], Desk).new_log()
    stalled = log.stall()
    await log.read()
    grano.cancel(queued := log.append(1))
    for reply in [queued, grano.with_options(log, start_within=0).append(2)]:
        with pytest.raises(grano.Cancelled):
            await reply
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0):
            await stalled
    assert (await stalled, await log.read()) == ("gone", [])


async def test_a_time_limit_is_never_dropped(me: grano.Client, site: Site) -> None:
    late = grano.with_options(await me.open(site["carol"], Desk), start_within=0)
    with pytest.raises(grano.Cancelled):
        await grano.call(late, "echo", 0)
    with pytest.raises(grano.Invalid):
        grano.with_options(late, timeout=1)
    with pytest.raises(grano.Invalid):
        grano.oneway(late)


async def test_it_can_keep_to_public_addresses(site: Site) -> None:
    async with grano.connect(public_only=True) as me:
        with pytest.raises(grano.NotDelivered, match="dial policy"):
            await me.open(site["carol"])


async def test_an_error_keeps_its_mark_of_a_lost_forward(me: grano.Client) -> None:
    reply = Pending(me._engine)
    reply._finish(to_error("Failed", "broken reference", True))
    with pytest.raises(grano.Failed) as caught:
        await reply
    assert caught.value.is_lost_forward
