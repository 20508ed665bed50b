"""Running programs, waiting, and ending a script."""

import os
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn

GRANO, PROBE = os.environ["GRANO"], os.environ["PROBE"]
CONTROL = os.environ.get("CONTROL") == "1"


def bug(text: str) -> NoReturn:
    """Ends the script, whose bug has shown."""
    print("BUG:", " ".join(text.split()), flush=True)
    os._exit(1)


def soon(test: Callable[[], object], seconds: float = 40, every: float = 0.1) -> bool:
    """Whether `test` comes true in time."""
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(every)
    return True


@dataclass
class Done:
    args: list[str]
    returncode: int
    stdout: str
    said: str
    """All that it printed."""


def run(*words: object) -> Done:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    return Done(done.args, done.returncode, done.stdout, (done.stdout + done.stderr).strip())


def must(done: Done) -> str:
    assert done.returncode == 0, f"{done.args} exited with {done.returncode}: {done.said}"
    return done.stdout.strip()


def shell(command: str) -> str:
    return must(run("sh", "-ec", command))


def grano(*words: object) -> Done:
    return run(GRANO, *words)


def call(ticket: str, *words: object) -> Done:
    return grano("call", ticket, *words)


def drop_packets(matching: str) -> None:
    """Drops those that match an nftables expression, from now on."""
    must(
        run(
            "nft", f"table inet cut {{ chain in {{ type filter hook input priority 0; {matching} drop; }}; }}"
        )
    )


def javascript(body: str, *args: object) -> str:
    """What Node prints. The code has the package as `grano`, a client as `me`, and `args` as text."""
    os.symlink(os.environ["NODE_MODULES"], "node_modules")
    start = "import * as grano from 'grano'; const me = await grano.connect(), args = process.argv.slice(1);"
    return must(run("node", "--input-type=module", "--eval", f"{start} {body} await me.close();", *args))
