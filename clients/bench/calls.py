"""grano against pycapnp, which uses plain TCP."""

import asyncio
import json
import os
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import capnp

import grano

TEXT = "x" * 100
schema = capnp.load(str(Path(__file__).with_suffix(".capnp")))


class Desk(schema.Desk.Server):
    async def echo(self, text: str, **_: object) -> str:
        return text


async def serve() -> None:
    async def accept(stream: Any) -> None:
        await capnp.TwoPartyServer(stream, bootstrap=Desk()).on_disconnect()

    server = await capnp.AsyncIoStream.create_server(accept, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True)
    await asyncio.to_thread(sys.stdin.read)
    os._exit(0)


def start(servers: ExitStack, *command: str) -> Any:
    server = subprocess.Popen([sys.executable, *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return json.loads(servers.enter_context(server).stdout.readline())


async def measure(echo: Callable[[], Awaitable[str]], in_flight: int) -> tuple[float, float]:
    """Returns calls a second, and microseconds of CPU for each."""
    began, cpu_before, calls = time.monotonic(), time.process_time(), 0

    async def work() -> None:
        nonlocal calls
        while time.monotonic() < began + 1:
            assert await echo() == TEXT
            calls += 1

    await asyncio.gather(*(work() for _ in range(in_flight)))
    return calls / (time.monotonic() - began), (time.process_time() - cpu_before) * 1e6 / calls


async def compare() -> None:
    with ExitStack() as servers:
        site = start(servers, f"{os.environ['CHECKOUT']}/clients/cluster.py")
        stream = await capnp.AsyncIoStream.create_connection("127.0.0.1", start(servers, __file__, "serve"))
        rival = capnp.TwoPartyClient(stream).bootstrap().cast_as(schema.Desk)
        async with grano.connect() as me:
            desk = await me.open(site["carol"])

            async def ours() -> str:
                return await desk.echo(TEXT)

            async def theirs() -> str:
                return (await rival.echo(TEXT)).text

            for in_flight in [1, 1, 1, 100, 100, 100]:
                for name, echo in [("Python", ours), ("pycapnp", theirs)]:
                    print(json.dumps([name, in_flight, *await measure(echo, in_flight)]), flush=True)


asyncio.run(capnp.run(serve() if sys.argv[1:] == ["serve"] else compare()))
