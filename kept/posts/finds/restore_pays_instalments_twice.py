#!/usr/bin/env python3
"""3.1170. persistence.md: "After a restore, alarms ring again and forgotten keys run again, but nobody gets their posts
twice." P8: restoring a sender runs no post twice.

Steps: Alice orders three instalments of 10 to Bob, 2 s apart. Each sets the next with `.at(SystemTime::now() + wait)`.
Her node is backed up before the first, all three are paid, and her node is restored.
Expected: Bob keeps 30, and the three instalments that ring again are listed.
Got: Bob has 50, and Alice has paid 30. Only the first is listed.
CONTROL=1 sets the same times with `.after(wait)`.
"""
from rig import *


def test() -> str | None:
    hers, his = Node(), Node()
    alice, bob = hers.account("alice"), his.account("bob")
    call(alice, "add_payee", "bob", bob)
    call(alice, "order", "bob", 10, 3, 2000, json.dumps(not CONTROL))
    hers.ok("backup", "backup")
    assert call(bob, "state")[0] == 0, "the backup came too late"
    until(20, lambda: call(bob, "state")[0] == 30, "the instalments")
    hers.down()
    hers.restore("backup")
    until(60, lambda: call(alice, "state")[0] == -30, "the alarms to ring again")
    time.sleep(3)
    print(hers.ok("tenant", "posts", "alice"))
    has = call(bob, "state")[0]
    return None if has == 30 else f"Alice has paid 30, and Bob has got {has}"


main(test)
