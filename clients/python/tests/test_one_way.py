import asyncio

import pytest
from desk import Site

import grano


class Log:
    def append(self, line: int) -> None:
        pass


async def test_a_message_that_fits_no_method_fails_the_next_flush(me: grano.Client, site: Site) -> None:
    for log in [await me.open(site["carol"]).new_log(), me.host(Log())]:
        for line in range(3):
            grano.oneway(log).append(line, line)
        grano.oneway(log).append(3)
        with pytest.raises(grano.Invalid, match="3 one-way messages did not start") as raised:
            await grano.flush(log)
        assert raised.value.lost == grano.Lost(not_started=3)
        await grano.flush(log)


async def test_a_break_says_how_many_were_lost(me: grano.Client) -> None:
    shared, revoker = grano.revocable(me.host(Log()))
    for line in range(3):
        grano.oneway(shared).append(line)
    await revoker.revoke()
    assert sum((await grano.broken(shared)).lost) == 3
    with pytest.raises(grano.Revoked) as raised:
        grano.oneway(shared).append(3)
    assert sum(raised.value.lost) == 3


async def test_a_loss_that_nobody_hears_of_is_logged(
    me: grano.Client, caplog: pytest.LogCaptureFixture
) -> None:
    with me.host(Log()) as log:
        grano.oneway(log).unknown()
    async with asyncio.timeout(30):
        while "1 one-way message did not start" not in caplog.text:
            await asyncio.sleep(0.05)
