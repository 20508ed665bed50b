#!/usr/bin/env python3
"""C8 ("a retirement is for good"), K14, K2.

node3 is node0's spare, and is retired: it "keeps no ledger and has left the fleet. Stop it, delete its folder". Before the
operator gets to that, a keeper of node0 dies.

Expected: the next spare steps in.
Got: the retired node does, and is sent all of node0's data. Once its folder is deleted, node0 has one keeper.
CONTROL=1 takes it off node0's `spares` too, which no page or message asks for.
"""
from rig import *


def test() -> list[str]:
    home, dying, _, retired, other, _ = nodes = fleet(6, start=False)
    home.set(spares=[other] if CONTROL else [retired, other], spare_after="2s")
    start_all(nodes)
    home.document("carol")
    time.sleep(2)
    say(brief(retired.ok("fleet", "retire", retired.key)))
    keepers = lambda: {it["key"] for it in home.json("status")["ledgers"][0]["members"]}
    dying.kill()
    soon(lambda: dying.key not in keepers(), what="a spare")
    time.sleep(10)
    return ["the retired node is a keeper"] * (retired.key in keepers())


main(test)
