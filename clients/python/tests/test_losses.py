"""Every lost message and failed call reaches the program or its log."""

import asyncio

import pytest
from desk import Site

import grano


class Log:
    def append(self, line: int) -> None:
        pass

    def fail(self) -> None:
        raise OSError("a bad sector")

    async def stall(self) -> None:
        await grano.caller_gone()
        raise OSError("too late")


@pytest.mark.parametrize("is_told", [False, True])
async def test_a_close_logs_the_losses_of_a_reference_that_is_still_held(
    caplog: pytest.LogCaptureFixture, is_told: bool
) -> None:
    async with grano.connect() as me:
        shared, revoker = grano.revocable(me.host(Log()))
        for line in range(3):
            grano.oneway(shared).append(line)
        await revoker.revoke()
        await (grano.broken(shared) if is_told else me.host(Log()).append(0))
    assert ("3 one-way messages" in caplog.text) != is_told


async def test_a_reply_that_has_failed_counts_its_messages(me: grano.Client) -> None:
    reply = me.host(Log()).fail()
    for line in range(5):
        grano.oneway(reply).append(line)
    with pytest.raises(grano.Failed):
        await reply
    with pytest.raises(grano.Error) as raised:
        await grano.flush(reply)
    assert sum(raised.value.lost) == sum((await grano.broken(reply)).lost) == 5


async def test_a_reply_that_has_failed_can_be_narrowed(me: grano.Client) -> None:
    with pytest.raises(grano.Failed):
        await (reply := me.host(Log()).fail())
    for limited in grano.narrow(reply, "viewer"), grano.expires_in(reply, 60):
        with pytest.raises(grano.Error, match="a bad sector"):
            await limited.append(1)


async def test_a_failed_call_that_nobody_awaits_is_logged(caplog: pytest.LogCaptureFixture) -> None:
    async with grano.connect() as me:
        log = me.host(Log())
        log.fail()
        async with asyncio.timeout(30):
            while "a bad sector" not in caplog.text:
                await asyncio.sleep(0.05)
        caplog.clear()
        held, late, piped = log.append(1, 2), log.fail(), log.fail().append(1)
        grano.cancel(log.stall())
        await log.append(1)
        for reply in late, piped:
            with pytest.raises(grano.Error):
                await reply
        assert caplog.text == ""
    assert held is not None
    assert [it.getMessage()[:47] for it in caplog.records] == [
        "a call that nobody awaited has failed: 'append'"
    ]


async def test_nothing_runs_after_its_kept_ticket_was_closed(me: grano.Client, site: Site) -> None:
    with me.keep_open(site["carol"]) as kept:
        waiting, call = kept.get(), kept.get().echo(1)
    for reply in waiting, call, kept.get():
        with pytest.raises(grano.Invalid, match="no longer kept"):
            await reply


async def test_but_an_accepted_message_is_delivered(me: grano.Client, site: Site) -> None:
    desk = me.open(site["carol"])
    await desk.put("unkept", log := await desk.new_log())
    async with grano.connect() as sender:
        with sender.keep_open(site["carol"]) as kept:
            grano.oneway(kept.get().take("unkept")).append(1)
    assert await log.read() == [1]
