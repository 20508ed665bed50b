"""A Python method takes an extra `None`, also behind a decorator with `*args`."""

import asyncio
import functools
from collections.abc import Callable

import grano
from rig import bug


def logged(method: Callable[..., None]) -> Callable[..., None]:
    return functools.wraps(method)(lambda *values: method(*values))


class Bot:
    @logged
    def purge(self, days: int = 30) -> None:
        pass


async def main() -> None:
    async with grano.connect() as me:
        try:
            await me.host(Bot()).purge(7, None)
        except grano.Failed:
            bug("the extra None failed the call")


asyncio.run(main())
