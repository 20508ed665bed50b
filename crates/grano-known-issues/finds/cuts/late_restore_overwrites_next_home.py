#!/usr/bin/env python3
"""4.1000. L6: an object's last instance is dropped before its next is made, and a restore may take 25 s.
4.926's fix says that a move drops restored objects before it hands over, since their `Drop` may write.

Steps: a restored account is read from its own database, and is written back at each change and in `Drop`. One restore
takes 8 s. Meanwhile its node is drained (HOW=move: its tenant is moved). Bob then deposits 100, which is confirmed.
Expected: the 100 stay. Got: the old home makes its instance after the next home has, and its `Drop` writes 0.
Cause: `restore` looks at the cut only before it starts, holds no errand, and is in no row that `drop_restored` sees.
CONTROL=1: no drain.
"""
import asyncio, os
from asyncio import to_thread
from pathlib import Path
import rig

rig.with_client()
import grano


async def steps() -> bool:
    home, other, _ = rig.ring(3, rig.program("cut_app"))
    home.ok("tenant", "add", "carol")
    ticket = home.mint("carol", "account", "a")
    async with grano.connect() as alice, grano.connect() as bob:
        Path("restore_ms").write_text("8000")
        slow = alice.open(ticket)
        await asyncio.sleep(.5)
        Path("restore_ms").write_text("0")
        if not rig.CONTROL:
            await to_thread(home.ok, *(["tenant", "move", "carol", other.address] if os.environ.get("HOW") == "move" else ["drain"]))
        account = await bob.open(ticket)
        confirmed = await account.deposit(100)
        await slow
        await asyncio.sleep(8)
        balance = Path("balance").read_text()
        print(f"Bob was told {confirmed}, and the database has {balance}.", Path("notes").read_text().splitlines())
    if balance != "100":
        print("BUG: the old home's instance has overwritten a confirmed deposit")
    return balance == "100"


rig.main(steps)
