#!/usr/bin/env python3
"""Promise (Q1, Q4, O9; overload.md): a sender who awaits `ready()` before each message is not refused for a busy host.
"What a host has no time or memory for waits at the sending node."

Steps. All settings are the defaults, and nothing fails.
1. A host's `async fn store(&self, data)` keeps its argument for 10 s, as one that writes to a slow service does.
2. Three clients send it one-way messages of 1 MB. They await `ready()` before each, and then flush.

Expected: they are slowed down, and each flush succeeds.
Got: at about 540 running methods (the quota is a million), every session breaks with "a one-way message found the host at
its quota of running methods", and accepted messages are lost. It is 9.921 for methods that overlap.
Cause: such messages start at once, so the inbox stays empty, and `has_inbox_room_exactly` then drops its margin. Space is
granted until the pool is full, and `admit_method` breaks the session of a message that had its space.
CONTROL=1 sends to a `&mut self` method, which is a slower host still.
"""
import asyncio, os, subprocess, time
import rig
rig.with_client()
import grano

SIZE, MS, SECS, SENDERS = (int(os.environ.get(k, d)) for k, d in [("SIZE", 1_000_000), ("MS", 20 if rig.CONTROL else 10_000), ("SECS", 15), ("SENDERS", 3)])
METHOD = os.environ.get("METHOD", "store_alone" if rig.CONTROL else "store")


async def steps() -> bool:
    host = rig.spawn([rig.program("flow_host")], stdout=subprocess.PIPE, text=True)
    ticket, data, began = host.stdout.readline().strip(), bytes(SIZE), time.monotonic()

    async def send() -> bool:
        me = await grano.connect()
        (doc, *_), sent = await me.open(ticket).list(), 0
        try:
            while time.monotonic() - began < SECS:
                await grano.ready(doc)
                getattr(grano.oneway(doc), METHOD)(data, MS)
                sent += 1
            await grano.flush(doc)
        except grano.Error as error:
            print(f"BUG: after {time.monotonic() - began:.1f} s and {sent} accepted messages: {error!r}")
            return False
        print(f"sent {sent} in {time.monotonic() - began:.1f} s")
        return True

    return all(await asyncio.gather(*[send() for _ in range(SENDERS)]))


rig.main(steps)
