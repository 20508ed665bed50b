"""A call that is pipelined on a reply does not spoil that reply, if its result is no reference."""

import asyncio

import grano
from rig import CONTROL, bug, lone


async def main(ticket: str) -> None:
    async with grano.connect() as me:
        text = (await me.open(ticket)).read()
        if not CONTROL:
            text.read()
        try:
            await text
        except grano.Failed as why:
            bug(f"the good result became Failed: {why}")


asyncio.run(main(lone().make("document", "plan")))
