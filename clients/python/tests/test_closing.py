import asyncio
import time
import weakref

import pytest
from desk import Desk, Site

import grano


async def test_a_close_delivers_what_waits_for_a_kept_ticket(me: grano.Client, site: Site) -> None:
    desk = me.open(site["carol"], Desk)
    await desk.put("closing", log := await desk.new_log())
    async with grano.connect() as sender:
        promised = sender.keep_open(site["carol"], Desk).get().take("closing")
        for line in range(200):
            grano.oneway(promised).append(line)
    assert await log.read() == list(range(200))


async def test_a_close_fails_if_a_ticket_with_messages_does_not_open(site: Site) -> None:
    sender = await grano.connect(public_only=True)
    grano.oneway(sender.open(site["carol"])).echo(0)
    with pytest.raises(grano.OutcomeUnknown, match="may not have started"):
        await sender.close()


async def test_a_promise_that_had_messages_does_not_keep_its_object(me: grano.Client) -> None:
    freed = asyncio.Event()

    class Maker:
        def make(self) -> grano.Ref:
            weakref.finalize(made := Maker(), freed.set)
            return me.host(made)

        def ring(self) -> None:
            pass

    grano.oneway(me.host(Maker()).make()).ring()
    await freed.wait()


async def test_a_send_and_a_close_fail_after_a_block_of_a_lease(me: grano.Client, site: Site) -> None:
    others = await me.open(site["carol"], Desk)
    sender = await grano.connect()
    desk = await sender.open(site["carol"], Desk)
    grano.oneway(desk).echo(bytes(8 << 20))
    time.sleep(12)
    with pytest.raises(grano.NotDelivered):
        grano.oneway(others).echo(0)
    with pytest.raises(grano.OutcomeUnknown, match="may not have started"):
        await sender.close()


async def test_a_cancelled_wait_drops_no_message_on_its_result(me: grano.Client, site: Site) -> None:
    desk = me.open(site["carol"], Desk)
    await desk.put("cancelled", log := await desk.new_log())
    async with grano.connect() as sender:
        promised = sender.keep_open(site["carol"], Desk).get()
        grano.oneway(promised.take("cancelled")).append(1)
        grano.cancel(promised)
        with pytest.raises(grano.Cancelled):
            await promised
    assert await log.read() == [1]
