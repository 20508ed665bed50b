#!/usr/bin/env python3
"""Promise (Q1, Q4, Q6; overload.md): a sender who awaits `ready()` is not refused for a busy host, "what a host has no time
or memory for waits at the sending node", and "nothing that was accepted is dropped for its age".

Steps. Nothing fails. The host's budget is 256 MB, as it is by default in a container of 512 MB.
1. Six tenants' documents are busy with a job of 25 s, and polite clients fill their inboxes meanwhile.
2. Another client awaits `ready()`, sends one one-way message of 24 MB to a seventh tenant's idle document, and flushes.

Expected: it waits until there is room, and then starts, as it does on an idle host.
Got: after 10 s her session breaks, and the message is lost.
Cause: `judge_message` lets a message come with no reservation once it has waited for a lease, if its own tenant's inbox is
empty. But its neighbours' messages were in its way, and it is turned away when it comes.
CONTROL=1 has jobs of 8 s.
"""
import asyncio, os, subprocess, time
import rig
rig.with_client()
import grano

BUSY, SIZE, JOB_MS = (int(os.environ.get(k, d)) for k, d in [("BUSY", 6), ("SIZE", 24_000_000), ("JOB_MS", 8_000 if rig.CONTROL else 25_000)])


async def steps() -> bool:
    settings = {"BUDGET": "256000000", "DOCS": "40"} | os.environ | {"TENANTS": str(BUSY + 1)}
    host = rig.spawn([rig.program("flow_host")], stdout=subprocess.PIPE, text=True, env=settings)
    own, *others = [await (await grano.connect()).open(host.stdout.readline().strip()).list() for _ in range(BUSY + 1)]

    async def fill(docs: list[grano.Ref]) -> None:
        for doc in docs:
            grano.oneway(doc).store_alone(b"", JOB_MS)
        for doc in docs * 2:
            await grano.ready(doc)
            grano.oneway(doc).append(bytes(1_000_000))

    filling = [asyncio.create_task(fill(docs)) for docs in others]
    await asyncio.sleep(5)
    began = time.monotonic()
    try:
        await grano.ready(own[0])
        grano.oneway(own[0]).append(bytes(SIZE))
        await grano.flush(own[0])
    except grano.Error as error:
        print(f"BUG: after {time.monotonic() - began:.1f} s: {error!r}")
        return False
    print(f"it started after {time.monotonic() - began:.1f} s")
    return True


rig.main(steps)
