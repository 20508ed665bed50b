"""A map reaches Python whole or is refused, also if it has the keys 1 and `true`."""

import asyncio
import contextlib

import grano
from rig import CONTROL, PROBE, bug, lone


async def main(ticket: str) -> None:
    async with grano.connect() as me:
        with contextlib.suppress(grano.Failed):
            if len(entries := await me.open(ticket).map_of([2 if CONTROL else 1, True])) != 2:
                bug(f"a map of two entries came as {entries}")


asyncio.run(main(lone(PROBE).mint("probe", "0")))
