"""If a receiver's move begins while her sender's is ending, his last one-way messages are dropped.

Promise (docs/guarantees.md, 2; docs/stopping.md): "A stop or a move first finishes what it has accepted". The messages
of a reference that follows "wait, and then start once and in order at the next node". "An outage of up to 4 s breaks nothing."

Steps: a task of Bob's sends Carol's pad a one-way message every 10 ms. They live on different nodes, and an operator
moves Bob and drains Carol's node. Her hold begins after Bob's cut, and before his old node lets him go. That time is some milliseconds, so
to widen it his next node is paused for 1.4 s, and a call makes each hold last a while. With RACE=1 there is no pause
and no call, and the two moves are just repeated 50 times, up to 30 ms apart.

Expected: the pad has every message that Bob's reference accepted.
Got: those since Carol's hold began never start. Bob has gone, so only his old node's log tells of it.

CONTROL=1: the same, but Carol leaves only once Bob's move has ended.
"""

import os
import random
import re
import signal
import time
import rig


def begin(site, turn, gap):
    bob, carol = f"bob{turn}", f"carol{turn}"
    pads = []
    for n, tenant in enumerate((carol, bob)):
        site.run(n, "tenant", "add", tenant)
        site.run(n, "object", "create", tenant, "pad", "pad")
        pads.append(site.mint(n, tenant, "pad", "pad")["ticket"])
    site.run(
        None,
        "call",
        site.mint(1, bob, "writer", "writer", "--first-contact")["ticket"],
        "write_on",
        pads[0],
        bob,
        gap,
    )
    time.sleep(0.2)

    def missing():
        return len(re.findall(f"ACCEPTED {bob} ", site.log(1))) - site.run(None, "call", pads[0], "count")

    return bob, carol, *pads, missing


def race(site):
    rounds = []
    for turn in range(50):
        bob, carol, _, _, missing = begin(site, turn, 1)
        first = site.begin(1, "tenant", "move", bob, site.addresses[2])
        if rig.CONTROL:
            first.wait()
        time.sleep(random.uniform(0, 0.03))
        site.run(0, "tenant", "move", carol, site.addresses[2])
        site.finish(first)
        rounds.append(missing)
    return rounds


def staged(site):
    bob, carol, carols, bobs, missing = begin(site, 0, 10)
    site.begin(None, "call", bobs, "slowly", 1500)
    time.sleep(0.2)
    first = site.begin(1, "tenant", "move", bob, site.addresses[3])
    time.sleep(1)
    site.nodes[3].send_signal(signal.SIGSTOP)
    time.sleep(0.4)

    def move_carol():
        site.begin(None, "call", carols, "slowly", 2800)
        time.sleep(0.2)
        return site.begin(0, "drain")

    second = time.sleep(0.2) if rig.CONTROL else move_carol()
    time.sleep(0.8)
    site.nodes[3].send_signal(signal.SIGCONT)
    site.finish(first)
    site.finish(second or move_carol())
    return [missing]


def story(site):
    rounds = race(site) if os.environ.get("RACE") else staged(site)
    time.sleep(20)
    lost = [missing() for missing in rounds]
    print("accepted messages that never started:", *lost)
    print(
        *[it[28:230] for it in site.log(1).splitlines() if "one-way message" in it and "WARN" in it][:3],
        sep="\n",
    )
    return not any(lost)


rig.main(story, count=4)
