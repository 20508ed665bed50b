"""Promise: an object's last instance is dropped before its next is made (guarantees, 5), all who open its ticket share
one instance (persistence), and an `async fn(&mut self)` runs alone (concepts).

Steps: a restored object keeps a balance in a database of its own. One deposit takes 7 s. Its node is drained
(HOW=move: its tenant is moved), with no fault. Once that has returned, another client deposits 100, which is confirmed.

Expected: the first method has ended or been dropped by then, and the 100 stay. Got: the old instance's method goes on
at the drained home beside the keeper's new instance, and overwrites the confirmed deposit.
CONTROL=1: no drain, so the second deposit waits for the first.
"""

import asyncio
import os
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps():
    home, other, _ = rig.ring(3, rig.program("following_node"))
    ticket = home.make("carol", "desk", "account")
    async with grano.connect() as alice, grano.connect() as bob:
        slow = (await alice.open(ticket)).deposit(1, 7000)
        await asyncio.sleep(0.2)
        if os.environ.get("HOW") == "move":
            await to_thread(home.ok, "tenant", "move", "carol", other.address)
        elif not rig.CONTROL:
            await to_thread(home.ok, "drain")
        confirmed = await bob.open(ticket).deposit(100, 0)
        (first,) = await asyncio.gather(slow, return_exceptions=True)
        await asyncio.sleep(4)
        balance = await bob.open(ticket).deposit(0, 0)
    print(f"Alice got {first!r}. Bob was told {confirmed}, and the balance is now {balance}.")
    return balance >= 100


rig.main(steps)
