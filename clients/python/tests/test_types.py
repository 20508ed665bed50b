import os
import subprocess
import sys
from pathlib import Path

from desk import Site

USER = """
import asyncio, sys, grano
from carol import Desk
from bot import Bot

def misuse(bot: Bot) -> None:
    bot.review(1)  # type: ignore[arg-type]

async def main() -> bytes:
    async with grano.connect() as me:
        assert [-item async for item in grano.items(me.open(sys.argv[1], Desk).count(2))] == [0, -1]
        return await me.open(sys.argv[1], Desk).itself().fetch(1)

assert asyncio.run(main()) == bytes([7])
"""


def test_the_types_that_describe_writes_are_precise_and_run(site: Site, tmp_path: Path) -> None:
    for name in ["carol", "bot"]:
        command = [os.environ["GRANO"], "describe", site[name], "--types", "python"]
        (tmp_path / f"{name}.py").write_bytes(subprocess.check_output(command))
    (tmp_path / "user.py").write_text(USER)
    subprocess.check_call([sys.executable, "-m", "mypy", "--strict", "user.py"], cwd=tmp_path)
    subprocess.check_call([sys.executable, "user.py", site["carol"]], cwd=tmp_path)
