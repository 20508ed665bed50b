"""A client's method takes a newer caller's extra `None`, as a Rust method does."""

import asyncio

import grano
from rig import CONTROL, bug


class Folder:
    def remove(self, path: str) -> None:
        pass


async def main() -> None:
    async with grano.connect() as me:
        try:
            await grano.call(me.host(Folder()), "remove", *["plan"] if CONTROL else ["plan", None])
        except grano.Failed as why:
            bug(f"an extra None gave Failed: {why}")


asyncio.run(main())
