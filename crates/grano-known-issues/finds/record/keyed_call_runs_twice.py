#!/usr/bin/env python3
"""Promise: a keyed call runs at most once, if it is repeated with the same ticket and arguments (P11). No fault.

Steps: a bank's table of payees has a saved reference to that bank itself, as a directory may list itself. A client has
a first-contact ticket, and twice does `open(ticket).fetch("own").keyed("receipt-4711", 1)`.
HOW=kill: she first does it when the saved reference is open, and repeats it after the home was killed.

Expected: one run. Got: two. The first `fetch` returns a promise that is still pending. The next returns it resolved, and
only then does `turn::prepare` put the first-contact gate on it, which is part of the key's owner.
CONTROL=1: the payee is another bank.
"""
import os, signal
import rig

rig.with_client()
import grano


async def steps() -> bool:
    home, *_ = rig.ring(3, rig.program("bank_app"))
    ticket = home.make("carol", "bank", "main", "--first-contact")
    payee = home.make("carol", "bank", "other") if rig.CONTROL else home.mint("carol", "bank", "main")
    async with grano.connect() as me:
        await me.open(ticket).link("own", await me.open(payee))
        attempt = lambda: me.keep_open(ticket).retry(lambda bank: bank.fetch("own").keyed("receipt-4711", 1))
        if is_killed := os.environ.get("HOW") == "kill":
            await me.open(ticket).fetch("own").count()
        print(await attempt())
        if is_killed:
            home.down(signal.SIGKILL)
        print(await attempt())
        runs = len(await me.open(payee).dump())
    if runs != 1:
        print(f"BUG: one key, ticket and route, and the method ran {runs} times")
    return runs == 1


rig.main(steps)
