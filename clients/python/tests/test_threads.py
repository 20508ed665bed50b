import subprocess
import sys

from desk import Site

PROGRAM = """
import asyncio, sys, threading, grano

async def main():
    threading.main_thread().join()
    async with grano.connect() as me:
        print(await me.open(sys.argv[1]).echo("dialled"))
    from grano._lookups import Lookups
    found = threading.Event()
    Lookups().start("localhost:1", lambda _: found.set())
    print(found.wait(20))

threading.Thread(target=asyncio.run, args=[main()]).start()
"""


def test_a_client_dials_after_the_main_thread_has_ended(site: Site) -> None:
    assert subprocess.check_output([sys.executable, "-c", PROGRAM, site["carol"]]).split() == [
        b"dialled",
        b"True",
    ]
