"""A node that is too busy for one worker starts another, also if its links use TCP."""

import subprocess
import sys
from pathlib import Path

from rig import CONTROL, bug, drop_packets, lone, soon

CLIENT = """
import asyncio, sys, grano
async def main():
    async with grano.connect() as me:
        document = await me.open(sys.argv[1])
        while True:
            await asyncio.gather(*[document.read() for _ in range(200)], return_exceptions=True)
asyncio.run(main())
"""

node = lone()
tickets = [node.make("document", "plan", f"tenant{number}") for number in range(4)]
if not CONTROL:
    drop_packets("meta l4proto udp")
clients = [subprocess.Popen([sys.executable, "-c", CLIENT, ticket]) for ticket in tickets]


def workers() -> int:
    """Each has a watchdog."""
    return sum(
        "watchdog" in name.read_text() for name in Path(f"/proc/{node.process.pid}/task").glob("*/comm")
    )


if not soon(lambda: workers() > 1, 20, every=1):
    assert all(client.poll() is None for client in clients)
    bug("the node still has one worker")
