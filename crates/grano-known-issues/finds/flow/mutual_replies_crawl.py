#!/usr/bin/env python3
"""Promise (Q4, O5): a burst is no overload. It ends at the machine's pace.

Steps. All settings are the defaults, nothing fails, and all paths are fast.
1. Four nodes have a tenant each, whose `async fn load(&self)` waits 0.5 s and returns 2 MB.
2. Each tenant makes 150 such calls to each of the three others, once.

Expected: all 1,800 end in about 10 s.
Got: after a few seconds they end at about three a second in all, in stretches of 20 s or more.
Cause: a tenant whose own replies cannot leave grants no space for replies to it (`is_braked` in `has_room_for_coming`).
Its own wait for just such a grant from a tenant in the same state. Only `LONGEST_PAUSE` moves that ring.
CONTROL=1 has another tenant of each node make the same calls.
"""
import asyncio, os, subprocess, time
import rig
rig.with_client()
import grano

NODES, EACH, SECONDS = (int(os.environ.get(key, default)) for key, default in [("NODES", 4), ("EACH", 150), ("SECS", 25)])


async def steps() -> bool:
    settings = os.environ | {"TENANTS": "2", "DOCS": "2", "LOAD_MS": "500"}
    hosts = [rig.spawn([rig.program("flow_host")], stdout=subprocess.PIPE, text=True, env=settings) for _ in range(NODES)]
    me, bystander = await grano.connect(), await grano.connect()
    tickets = [[host.stdout.readline().strip() for _ in range(2)] for host in hosts]
    docs = [[(await me.open(ticket).list())[0] for ticket in own] for own in tickets]
    idle = (await bystander.open(tickets[0][0]).list())[1]
    pairs, began = [(a, b) for a in range(NODES) for b in range(NODES) if a != b], time.monotonic()
    calls = [asyncio.ensure_future(docs[a][rig.CONTROL].fetch(docs[b][0], 2_000_000)) for _ in range(EACH) for a, b in pairs]
    left = set(calls)
    while left and time.monotonic() - began < SECONDS:
        _, left = await asyncio.wait(left, timeout=3)
        try: answer = f"gave {await grano.with_options(idle, timeout=3).started()}"
        except grano.Error as error: answer = f"failed as {type(error).__name__}"
        print(f"{time.monotonic() - began:3.0f} s: {len(left)} of {len(calls)} are left, and a bystander's small call {answer}")
    assert not any(it.exception() for it in calls if it.done())
    if left:
        print(f"BUG: {len(left)} of {len(calls)} calls had not ended after {SECONDS} s")
    return not left


rig.main(steps)
