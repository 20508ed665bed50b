#!/usr/bin/env python3
"""Promise: each accepted one-way message starts or is counted as lost, and a flush that succeeds means that earlier
messages have started (O7, O18, M6). A used key with other arguments is `Invalid` (P13). No fault.

Steps: a client sends `keyed("rent", 1)` and then `keyed("rent", 2)`, both one way, and flushes.
HOW=empty: the second key is empty. HOW=quota: it is new, and past `keys_per_day`, which is set to 1.

Expected: the second runs, or the flush fails and counts it, as for any other `Invalid` message.
Got: it never runs, and it is in no count, log or metric. CONTROL=1: the second has a key of its own.
"""
import os
import rig

rig.with_client()
import grano

HOW = os.environ.get("HOW", "used")


async def steps() -> bool:
    quota = {"quotas.keys_per_day": 1} if HOW == "quota" and not rig.CONTROL else {}
    home, *_ = rig.ring(3, rig.program("bank_app"), **quota)
    ticket, counted = home.make("carol", "bank", "till"), 0
    async with grano.connect() as me:
        till = await me.open(ticket)
        grano.oneway(till).keyed("rent", 1)
        await grano.flush(till)
        grano.oneway(till).keyed("food" if rig.CONTROL else {"used": "rent", "empty": "", "quota": "food"}[HOW], 2)
        try:
            await grano.flush(till)
            print("the flush succeeded")
        except grano.Error as error:
            counted = error.lost.not_started + error.lost.unconfirmed
            print(f"the flush failed: {error!r}")
        ran = len(await me.open(ticket).dump())
    if ran + counted < 2:
        print(f"BUG: 2 one-way messages were accepted, {ran} ran, and {counted} were counted as lost")
    return ran + counted >= 2


rig.main(steps)
