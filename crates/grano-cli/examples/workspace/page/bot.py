"""A bot that counts a document's words when a line asks it to. It reads an invitation's link from its input."""

import asyncio
import uuid
from typing import TYPE_CHECKING

import grano

GREETING = "Bot: Write @bot, and I will count the words."


class Editor(grano.Ref):
    if TYPE_CHECKING:

        def follow(self, after: str | int, /) -> grano.Stream[tuple[str, str]]: ...
        def append(self, key: str, line: str, /) -> grano.Reply[int]: ...


async def serve(doc: Editor, run: uuid.UUID) -> None:
    """After a break it starts over. Each of its lines has a key, so none is added twice."""
    joined = await doc.append(f"{run}", GREETING)
    lines = words = 0
    async for position, line in grano.items(doc.follow(0)):
        lines += 1
        if line.startswith("@bot") and lines > joined:
            await doc.append(f"{run}/{position}", f"Bot: {words} words so far.")
        elif not line.startswith(("@bot", "Bot:")):
            words += len(line.split())


async def main(link: str) -> None:
    run = uuid.uuid4()
    async with grano.connect() as me:
        kept = me.keep_open(link.rpartition("#")[2])
        while True:
            try:
                await serve(await kept.get(), run)
            except (grano.NotDelivered, grano.OutcomeUnknown, grano.Overloaded):
                print("The bot is reconnecting.", flush=True)
                await asyncio.sleep(0.25)
            except (grano.Revoked, grano.Refused):
                print("The bot's access has ended.", flush=True)
                return


if __name__ == "__main__":
    asyncio.run(main(input("Link: ")))
