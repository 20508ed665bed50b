import asyncio
import contextlib
import os
import signal
import subprocess
from dataclasses import dataclass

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


async def test_a_wait_that_is_cancelled_at_any_moment_loses_nothing(me: grano.Client, own_site: Site) -> None:
    plan = me.open(own_site["plan"])
    lines = grano.items(plan.follow())
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(lines), 0.3)
    for number in range(50):
        plan.append(str(number))
        reading = asyncio.ensure_future(anext(lines))
        await asyncio.sleep(number / 1e4)
        reading.cancel()
        await asyncio.wait([reading])
        _, line = await (anext(lines) if reading.cancelled() else reading)
        assert line == str(number)


async def test_a_loop_that_is_left_releases_the_stream(me: grano.Client, site: Site) -> None:
    desk = me.open(site["carol"])
    stream = await desk.count(40_000)
    async for _ in grano.items(stream):
        break
    async with contextlib.aclosing(grano.items(desk.count(40_000))) as closed:
        await anext(closed)
    with pytest.raises(grano.Invalid, match="released"):
        await stream.next()
    with pytest.raises(grano.Invalid, match="released"):
        await anext(closed)


async def test_no_item_is_missing_before_one_that_cannot_be_read(me: grano.Client) -> None:
    @dataclass(frozen=True)
    class Key:
        number: int

    class Source:
        def next(self, _seen: int) -> list[object]:
            return [1, 2, {Key(3): None}, 4]

    reading = grano.items(me.host(Source(), grano.Stream[object]))
    assert [await anext(reading), await anext(reading)] == [1, 2]
    for _ in range(2):
        with pytest.raises(grano.Failed, match="cannot be read"):
            await anext(reading)


async def test_a_kept_ticket_resumes_and_retries_through_a_kill(me: grano.Client, own_site: Site) -> None:
    with me.keep_open(own_site["plan"]) as plan:
        before = await plan.get()
        await before.append("one")
        lines = plan.resuming(0, lambda doc, after: doc.follow(after))
        assert (await anext(lines))[1] == "one"
        second = asyncio.ensure_future(anext(lines))
        os.kill(int(own_site["carolsPid"]), signal.SIGKILL)
        stale = [before]
        assert await plan.retry(lambda doc: (stale.pop() if stale else doc).read()) == "one\n"
        await plan.retry(lambda doc: doc.append("two"))
        assert (await second)[1] == "two"
        await lines.aclose()
        with pytest.raises(grano.Invalid):
            await plan.retry(lambda doc: doc.no_such_method())


async def test_lines_are_pushed_to_a_reader_who_does_not_ask(me: grano.Client, own_site: Site) -> None:
    plan = me.open(own_site["plan"])
    lines = grano.items(plan.follow())
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(lines), 0.3)
    for number in range(5):
        await plan.append(str(number))
    await asyncio.sleep(0.3)
    os.kill(int(own_site["carolsPid"]), signal.SIGKILL)
    assert [(await anext(lines))[1] for _ in range(5)] == list("01234")


async def test_a_resuming_reader_reads_on_after_a_timeout(me: grano.Client, own_site: Site) -> None:
    with me.keep_open(own_site["plan"]) as plan:
        lines = plan.resuming(0, lambda doc, after: doc.follow(after))
        for number in range(30):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(lines), number / 1e3)
        await plan.get().append("one")
        assert (await anext(lines))[1] == "one"
        second = asyncio.ensure_future(anext(lines))
        await asyncio.sleep(0.1)
        await lines.aclose()
        with pytest.raises(grano.Invalid, match="released"):
            await second


async def test_a_resuming_reader_never_takes_a_failure_for_the_end(me: grano.Client, site: Site) -> None:
    with me.keep_open(site["plan"]) as plan:
        lines = plan.resuming("7-00000000", lambda doc, after: doc.follow(after))
        for _ in range(2):
            with pytest.raises(grano.Invalid):
                await anext(lines)


async def test_a_retry_outlasts_a_home_that_waits_for_its_keepers(me: grano.Client, site: Site) -> None:
    class Home:
        attempts = 0

        def save(self) -> int:
            self.attempts += 1
            if self.attempts < 4:
                raise grano.Failed("the ledger changed while it was being read")
            return self.attempts

    with me.keep_open(site["plan"]) as plan:
        home = me.host(Home())
        assert await plan.retry(lambda _: home.save()) == 4
