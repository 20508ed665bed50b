#!/usr/bin/env python3
"""Promise (Q5, Q7): one object's backlog or upload holds up no other, and large replies on a slow path harm no bystander.

Steps. All settings are the defaults, and nothing fails. It needs root, for a network namespace of its own.
1. A node has 40 idle clients, so that a new link's own space is under 1 MB.
2. One of its objects makes 200 calls to each of two far nodes, on paths of 1 MB/s. Each reply has 1 MB, and takes 0.1 s to load.
3. Another object of that tenant makes 20 such calls to a near node, one after another.

Expected: those take 2 s, as they do alone.
Got: 22 s. They get one reply a second until the slow paths have caught up, which takes minutes.
Cause: `judge_reply` reserves all of a tenant's `ComingBytes` (a quarter of the pool) for whoever asks first, however slowly
they arrive. It has no limit for a link, and keeps no room for light ones as `judge_message` does.
CONTROL=1 makes 100 calls to each far node, which fill those paths just as well.
"""
import asyncio, os, subprocess, sys, time
import rig
rig.with_client()
import grano

CALLS, SIZE, OWN, IDLE = (int(os.environ.get(k, d)) for k, d in [("CALLS", 100 if rig.CONTROL else 200), ("SIZE", 1_000_000), ("OWN", 20), ("IDLE", 40)])


async def steps() -> bool:
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    me, tickets = await grano.connect(), []

    async def start(port: int) -> grano.Ref:
        host = rig.spawn([rig.program("flow_host")], stdout=subprocess.PIPE, text=True, env=os.environ | {"LISTEN": str(port), "DOCS": "2", "LOAD_MS": "100"})
        tickets.append(host.stdout.readline().strip())
        return await me.open(tickets[-1]).list()

    (bot, other_bot), (near, _) = await start(26101), await start(26102)
    idle = [await (await grano.connect()).open(tickets[0]) for _ in range(IDLE)]
    far = {port: (await start(port))[0] for port in (26103, 26104)}
    for doc in far.values():
        await bot.fetch(doc, 1)
    rig.filter_input(*[f"meta l4proto {{ udp, tcp }} th sport {port} meta length > 500 limit rate over 1000 kbytes/second drop" for port in far])

    async def fetch(when: str) -> float:
        began = time.monotonic()
        for _ in range(OWN):
            await other_bot.fetch(near, SIZE)
        print(f"{when}, {OWN} replies from the near node took {time.monotonic() - began:.1f} s")
        return time.monotonic() - began

    before = await fetch("alone")
    slow = [asyncio.ensure_future(bot.fetch(doc, SIZE)) for doc in far.values() for _ in range(CALLS)]
    await asyncio.sleep(3)
    beside = await fetch(f"beside {len(slow)} calls to the far nodes")
    assert not all(it.done() for it in slow)
    if beside > max(5 * before, 8):
        print("BUG: two slow paths held the tenant's large replies from a fast one to one a second")
    return beside <= max(5 * before, 8)


if not os.environ.get("HAS_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-u", *sys.argv], os.environ | {"HAS_NETWORK": "1"})
rig.main(steps)
