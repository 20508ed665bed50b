"""Short steps after replies break no reference, also if Python awaits them through `as_completed`."""

import asyncio
import time

import grano
from rig import CONTROL, bug, lone


async def main(ticket: str) -> None:
    async with grano.connect() as me:
        plan = await me.open(ticket)
        replies = [plan.read() for _ in range(300)]
        try:
            for reply in replies if CONTROL else asyncio.as_completed(replies):
                await reply
                time.sleep(0.1)
            await plan.read()
        except (grano.NotDelivered, grano.OutcomeUnknown):
            bug("the client's references broke")


asyncio.run(main(lone().make("document", "plan")))
