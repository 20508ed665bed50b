#!/usr/bin/env python3
"""Promise (Q1, Q4, Q14, O21): senders who await `ready()` on a facet are slowed to its target's pace, and lose nothing.

Steps. Nothing fails. Both nodes' budget is 256 MB, as it is by default in a container of 512 MB.
1. A node has 16 documents whose method takes 50 ms. Another has facets that forward to them.
2. Five clients send one-way messages of 1 MB to 16 facets each for 5 s. They await `ready()` before each, and then flush.

Expected: all have started within 10 s.
Got: the forwards stop for good, with an idle target and nothing on the link. No flush returns, and no error comes.
Cause: a parked forward is charged to its peer's `WaitingBytes`. `Lane::usual_room` and `end_standstill` wait for
`has_memory` or `ready()`, which both need that same account to have room. So the parked forwards wait for each other.
The default budget hangs too: BUDGET=0 SENDERS=8 SIZE=4000000 MS=300 SECS=8.
CONTROL=1 sends straight to the documents.
"""
import asyncio, os, subprocess, time
import rig
rig.with_client()
import grano

SENDERS, DOCS, SIZE, MS, SECS, WAIT = (int(os.environ.get(k, d)) for k, d in
    [("SENDERS", 5), ("DOCS", 16), ("SIZE", 1_000_000), ("MS", 50), ("SECS", 5), ("WAIT", 35)])


async def steps() -> bool:
    settings = {"BUDGET": "256000000", "DOCS": str(DOCS)} | os.environ
    hosts = [rig.spawn([rig.program("flow_host")], stdout=subprocess.PIPE, text=True, env=settings) for _ in range(2)]
    tickets, targets, sent = [host.stdout.readline().strip() for host in hosts], [], 0
    for _ in range(SENDERS + 1):
        me = await grano.connect()
        docs, (maker, *_, idle) = [await me.open(ticket).list() for ticket in tickets]
        targets.append([doc if rig.CONTROL else await maker.facet(doc) for doc in docs])
    began = time.monotonic()

    async def send(target: grano.Ref) -> None:
        nonlocal sent
        while time.monotonic() - began < SECS:
            await grano.ready(target)
            grano.oneway(target).store_alone(bytes(SIZE), MS)
            sent += 1
        await grano.flush(target)

    tasks = left = {asyncio.create_task(send(target)) for own in targets[:SENDERS] for target in own}
    while left and time.monotonic() - began < WAIT:
        _, left = await asyncio.wait(left, timeout=3)
        try: answer = f"gave {await grano.with_options(idle, timeout=2).started()}"
        except grano.Error as error: answer = f"failed as {type(error).__name__}"
        started = sum([await doc.started() for doc in docs])
        print(f"{time.monotonic() - began:3.0f} s: {started} of {sent} have started. A bystander's call to an idle object beside the facets {answer}")
    errors = {repr(it.exception()) for it in tasks - left if it.exception()}
    if left or errors:
        print(f"BUG: {len(left)} of {len(tasks)} senders hang, and these errors came: {errors}")
    return not left and not errors


rig.main(steps)
