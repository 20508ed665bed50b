#!/usr/bin/env python3
"""3.1173. persistence.md: after a restore "nobody gets their posts twice. ... A keyed call's posts are known again by their
receivers, through up to 32 posts in a row."

Steps: Alice's node is backed up. A keyed call orders 10 for Bob as soon as it is covered, and an alarm looks each second.
A keyed deposit covers it 2.5 s later, and Bob is paid. Her node is restored, and her client replays both calls at once.
Expected: Bob keeps 10.
Got: Bob has 20, Alice has paid 10, and nothing is listed. A post's id depends on how many alarms have led to it.
CONTROL=1 replays them with the same pause.
"""
from rig import *


def test() -> str | None:
    hers, his = Node(), Node()
    alice, bob = hers.account("alice"), his.account("bob")
    call(alice, "add_payee", "bob", bob)
    hers.ok("backup", "backup")

    def play(pause: float) -> None:
        call(alice, "pay_when_covered", "order-1", "bob", 10)
        time.sleep(pause)
        call(alice, "deposit_once", "deposit-1", 10)
        until(20, lambda: call(alice, "state")[0] == 0, "the payment")
        time.sleep(3)

    play(2.4)
    assert call(bob, "state")[0] == 10
    hers.down()
    hers.restore("backup")
    play(2.4 if CONTROL else 0)
    print(hers.ok("tenant", "posts", "alice"))
    has = call(bob, "state")[0]
    return None if has == 10 else f"Alice has paid 10, and Bob has got {has}"


main(test)
