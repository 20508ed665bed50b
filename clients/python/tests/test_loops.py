"""Loops of short steps. None may keep a client from its socket."""

import asyncio
import socket
import time
from collections.abc import Awaitable, Callable

import pytest
from desk import Site

import grano
from grano._udp import Udp

# Together they outlast a lease.
STEPS, STEP_SECONDS = 600, 0.02

Step = Callable[[], None]


async def a_burst_to_a_hosted_method(step: Step, me: grano.Client, _: grano.AnyRef) -> None:
    class Worker:
        def work(self) -> None:
            step()

    own = me.host(Worker())
    for _number in range(STEPS):
        grano.oneway(own).work()
    await grano.flush(own)


async def the_items_of_one_batch(step: Step, _: grano.Client, desk: grano.AnyRef) -> None:
    async for _item in grano.items(desk.count(STEPS)):
        step()


async def waits_that_end_together(step: Step, _: grano.Client, desk: grano.AnyRef) -> None:
    async def work() -> None:
        await reply
        step()

    reply = desk.echo(0)
    await asyncio.gather(*(work() for _number in range(STEPS)))


async def replies_that_have_come_already(step: Step, _: grano.Client, desk: grano.AnyRef) -> None:
    replies = [desk.echo(number) for number in range(STEPS)]
    await desk.echo(0)
    for reply in replies:
        await reply
        step()


async def replies_as_they_complete(step: Step, me: grano.Client, _: grano.AnyRef) -> None:
    class Worker:
        def answer(self) -> None:
            pass

    own = me.host(Worker())
    for reply in asyncio.as_completed([own.answer() for _number in range(STEPS)]):
        await reply
        step()


async def items_that_go_through_a_queue(step: Step, _: grano.Client, desk: grano.AnyRef) -> None:
    queue = asyncio.Queue[int]()

    async def work() -> None:
        for _number in range(STEPS):
            await queue.get()
            step()

    worker = asyncio.create_task(work())
    async for item in grano.items(desk.count(STEPS)):
        queue.put_nowait(item)
    await worker


@pytest.mark.parametrize(
    "loop",
    [
        a_burst_to_a_hosted_method,
        the_items_of_one_batch,
        waits_that_end_together,
        replies_that_have_come_already,
        replies_as_they_complete,
        items_that_go_through_a_queue,
    ],
)
async def test_the_socket_is_served_amid(
    loop: Callable[[Step, grano.Client, grano.AnyRef], Awaitable[None]], me: grano.Client, site: Site
) -> None:
    """The first step asks a node to call back. The steps are slow until its reply or its call has come."""

    class Clock:
        steps = 0
        heard_at = STEPS

        def hear(self) -> None:
            self.heard_at = min(self.heard_at, self.steps)

        def step(self) -> None:
            if self.steps == 0:
                # A reply waits behind other replies, and a call behind other calls.
                asyncio.ensure_future(desk.echo(0)).add_done_callback(lambda _: self.hear())
                desk.ask(me.host(self), "hear", [])
            self.steps += 1
            if self.heard_at == STEPS:
                time.sleep(STEP_SECONDS)

    desk, clock = await me.open(site["carol"]), Clock()
    await loop(clock.step, me, desk)
    assert (clock.steps, await desk.echo(1)) == (STEPS, 1)
    assert clock.heard_at < STEPS / 3


@pytest.mark.parametrize("kind", ["tasks", "callbacks"])
async def test_short_steps_in_one_pass_may_outlast_a_lease(kind: str, me: grano.Client, site: Site) -> None:
    async def work() -> None:
        time.sleep(0.2)

    desk = await me.open(site["carol"])
    async with grano.connect() as other:
        # The client has yet to dial that node.
        await other.open(site["carol"]).put(kind, await other.open(site["bob"]).new_log())
    grano.oneway(far := desk.take(kind)).append(1)
    if kind == "tasks":
        await asyncio.gather(*(work() for _ in range(60)))
    else:
        for _ in range(60):
            asyncio.get_running_loop().call_soon(time.sleep, 0.2)
    assert (await desk.echo(1), await far.read()) == (1, [1])


async def test_one_pass_of_the_loop_reads_all_that_has_come() -> None:
    received: list[bytes] = []
    udp = Udp(lambda _, datagram: received.append(datagram))
    await udp.open()
    with socket.socket(type=socket.SOCK_DGRAM) as node:
        node.bind(("127.0.0.1", 0))
        udp.send(node.getsockname(), b"hello")
        _, client = node.recvfrom(16)
        for number in range(100):
            node.sendto(bytes([number]), client)
    time.sleep(0.2)
    while not received:
        await asyncio.sleep(0)
    udp.close()
    assert len(received) == 100


async def test_a_timer_need_not_know_its_time(monkeypatch: pytest.MonkeyPatch) -> None:
    """As under uvloop."""
    loop, errors = asyncio.get_running_loop(), list[object]()
    loop.set_exception_handler(lambda _, context: errors.append(context))
    monkeypatch.delattr(asyncio.TimerHandle, "when")
    async with asyncio.timeout(20), grano.connect() as me:
        assert await me.stream([1]).next() == [1]
    assert errors == []
