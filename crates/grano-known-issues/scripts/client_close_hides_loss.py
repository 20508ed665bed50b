"""Python's `close` raises if a one-way message is lost, also if the script has blocked for over a lease."""

import asyncio
import contextlib
import time

import grano
from rig import CONTROL, bug, call, lone, must


async def report(ticket: str) -> None:
    async with grano.connect() as me:
        plan = await me.open(ticket)
        time.sleep(2 if CONTROL else 12)
        grano.oneway(plan).append("The build has passed.")


ticket = lone().make("document", "plan")
with contextlib.suppress(grano.Error):
    asyncio.run(report(ticket))
    if not must(call(ticket, "read")):
        bug("the line is lost, and nothing was raised")
