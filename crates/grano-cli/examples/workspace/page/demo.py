"""Runs three nodes with a document, serves the page, and starts a bot for each link in its input.

`start` runs it in an empty folder, with the workspace program and the folder of the built page.
"""

import asyncio
import contextlib
import functools
import json
import subprocess
import sys
import threading
from collections.abc import Iterator
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import bot

import grano

PROGRAM, SITE = sys.argv[1:]


class Files(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *_: object) -> None:
        pass


def run(*words: str) -> str:
    return subprocess.check_output([PROGRAM, *words], stdin=subprocess.DEVNULL, text=True).strip()


@contextlib.contextmanager
def cluster() -> Iterator[int]:
    """Gives the first node's process id, once all three serve."""
    words = [PROGRAM, "cluster", "up", "--nodes", "3", "--json"]
    with subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as nodes:
        try:
            assert nodes.stdout
            yield json.loads(nodes.stdout.readline())[0]["pid"]
        finally:
            nodes.terminate()


def create_document() -> str:
    """Returns its owner's ticket."""
    at_home = functools.partial(run, "-c", "grano-cluster/node0")
    at_home("tenant", "add", "dave")
    at_home("object", "create", "dave", "doc", "plan")
    ticket = at_home("ticket", "mint", "dave", "doc", "plan", "--label", "Dave")
    run("call", ticket, "append", "first", "Ship on Friday.")
    return ticket


def run_bot(link: str) -> None:
    try:
        asyncio.run(bot.main(link))
    except grano.Error as error:
        print(f"The bot needs the link of an editor: {error}", flush=True)


def main() -> None:
    with cluster() as host:
        files = ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Files, directory=SITE))
        threading.Thread(target=files.serve_forever, daemon=True).start()
        print(f"Open Dave's document:\n\n  http://127.0.0.1:{files.server_port}/#{create_document()}\n")
        print("To share it with the bot, invite Bot on the page, and paste the link here.")
        print(f"To crash the document's host, run: kill -9 {host}")
        print("Ctrl-C stops everything, and keeps nothing.", flush=True)
        for link in filter(None, map(str.strip, sys.stdin)):
            threading.Thread(target=run_bot, args=[link], daemon=True).start()


with contextlib.suppress(KeyboardInterrupt):
    main()
