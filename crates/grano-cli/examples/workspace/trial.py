#!/usr/bin/env python3
"""Takes the workspace through kills and an upgrade, while clients pay, write, follow and upload. It fails at a wrong answer.

    cargo build --example workspace --example workspace-next
    crates/grano-cli/examples/workspace/trial.py target/debug/examples/workspace{,-next}
"""

import asyncio
import filecmp
import json
import os
import random
import sys
import tempfile
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import Callable

FIRST, NEXT = map(os.path.abspath, sys.argv[1:])
NODES = range(3)
FUNDS = 1_000_000
ADDRESS = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}.1"

nodes: dict[int, Process] = {}
paid: list[list[int]] = [[] for _ in NODES]
written: list[str] = []
heard: list[str] = []
uploaded: list[str] = []
is_over = False


async def run(*words: object) -> str:
    """Repeats a command until it succeeds."""
    while True:
        command = await asyncio.create_subprocess_exec(FIRST, *map(str, words), stdout=PIPE, stderr=PIPE)
        output, error = await command.communicate()
        if command.returncode == 0:
            return output.decode().strip()
        assert command.returncode in (1, 69, 76), f"{words}: {error.decode()}"
        await asyncio.sleep(0.1)


async def until(holds: Callable[[], bool]) -> None:
    while not holds():
        await asyncio.sleep(0.05)


async def start(node: int, program: str) -> None:
    with open(f"node{node}.log", "a") as log:
        words = ("node", "--supervised", "-c", f"node{node}")
        nodes[node] = await asyncio.create_subprocess_exec(program, *words, stdin=PIPE, stdout=log, stderr=log)


async def kill(node: int) -> None:
    nodes[node].kill()
    await nodes.pop(node).wait()


async def pay(node: int) -> None:
    """Pays the next node's tenant, and each time repeats an earlier payment."""
    answers: list[str] = []

    def payment(number: int) -> tuple[object, ...]:
        return ("call", f"wallet{node}", "pay", f"invoice-{number}", "next", paid[node][number])

    while not is_over:
        paid[node].append(random.randint(1, 99))
        answers.append(await run(*payment(len(answers))))
        earlier = random.randrange(len(answers))
        assert await run(*payment(earlier)) == answers[earlier]


async def write() -> None:
    while not is_over:
        written.append(f"line-{random.getrandbits(64)}")
        assert await run("call", "editor0", "append", written[-1], written[-1]) == str(len(written))


async def follow() -> None:
    position = "0"
    while True:
        words = ("call", "viewer0", "follow", position)
        reader = await asyncio.create_subprocess_exec(FIRST, *words, stdout=PIPE, stderr=DEVNULL)
        assert reader.stdout
        try:
            async for item in reader.stdout:
                position, line = json.loads(item)
                heard.append(line)
                assert position.startswith(f"{len(heard)}-")
        except asyncio.CancelledError:
            reader.kill()
            raise
        finally:
            await reader.wait()


async def upload() -> None:
    """Stores a new file, and each time fetches an earlier one."""
    while not is_over:
        name = f"file-{len(uploaded)}"
        with open(name, "wb") as file:
            file.write(random.randbytes(random.randrange(1_000_000)))
        await run("upload", "editor0", name, name)
        uploaded.append(name)
        await check_file(random.choice(uploaded))


async def check_file(name: str) -> None:
    await run("download", "viewer0", name, "copy")
    assert filecmp.cmp(name, "copy", shallow=False), name
    os.remove("copy")


async def progress() -> None:
    """Waits until every client has got further."""
    goals = [(done, len(done) + 5) for done in (*paid, written, heard, uploaded)]
    await until(lambda: all(len(done) >= goal for done, goal in goals))


async def furnish() -> None:
    await run("init", ".", "-a", ",".join(f"{ADDRESS}:{7100 + node}" for node in NODES))
    for node in NODES:
        await start(node, FIRST)
    await until(lambda: all(os.path.exists(f"node{node}/admin.cap") for node in NODES))
    for node in NODES:
        at = ("-c", f"node{node}")
        await run(*at, "tenant", "add", f"tenant{node}")
        for kind in ("account", "doc"):
            await run(*at, "object", "create", f"tenant{node}", kind, "main")
        mint = (*at, "ticket", "mint", f"tenant{node}")
        await run(*mint, "account", "main", "--out", f"account{node}")
        await run(*mint, "account", "main", "--role", "customer", "--out", f"wallet{node}")
        for role in ("editor", "viewer"):
            await run(*mint, "doc", "main", "--role", role, "--out", f"{role}{node}")
    for node in NODES:
        await run("call", f"account{node}", "deposit", "opening", FUNDS)
        await run("call", f"account{node}", "add_payee", "next", f"account{(node + 1) % len(NODES)}")


async def make_trouble() -> None:
    await progress()
    for node in NODES:
        print(f"Killing node {node}.", flush=True)
        await kill(node)
        if node == 0:
            await progress()
        await start(node, FIRST)
        await progress()
    for node in NODES:
        print(f"Upgrading node {node}.", flush=True)
        nodes[node].terminate()
        await nodes.pop(node).wait()
        await start(node, NEXT)
    await progress()
    print("Killing all three.", flush=True)
    await asyncio.gather(*map(kill, NODES))
    await asyncio.gather(*(start(node, NEXT) for node in NODES))
    await progress()


async def check_balances() -> None:
    expected = [FUNDS - sum(paid[node]) + sum(paid[node - 1]) for node in NODES]
    print(f"{sum(map(len, paid))} payments should leave {expected}.", flush=True)
    for node in NODES:
        while posts := json.loads(await run("-c", f"node{node}", "tenant", "posts", f"tenant{node}", "--json")):
            assert all(post["state"] == "waiting" for post in posts), posts
            await asyncio.sleep(0.5)
    balances = [int(await run("call", f"wallet{node}", "balance")) for node in NODES]
    assert balances == expected, balances


async def main() -> None:
    global is_over
    try:
        async with asyncio.timeout(280), asyncio.TaskGroup() as tasks:
            await furnish()
            follower = tasks.create_task(follow())
            clients = [tasks.create_task(client) for client in (*map(pay, NODES), write(), upload())]
            await make_trouble()
            is_over = True
            await asyncio.gather(*clients)
            await check_balances()
            await until(lambda: len(heard) >= len(written))
            assert heard == written
            print(f"They do, and the reader has heard each of {len(heard)} lines once.")
            for name in uploaded:
                await check_file(name)
            print(f"Each of {len(uploaded)} files is whole.")
            follower.cancel()
    finally:
        await asyncio.gather(*(kill(node) for node, process in nodes.items() if process.returncode is None))


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    asyncio.run(main())
