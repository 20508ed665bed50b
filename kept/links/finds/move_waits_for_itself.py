#!/usr/bin/env python3
"""Promise: a move first finishes accepted work, and holders are refused only for its last step (stopping;
journal/gifts-are-shut-first.md).

Steps: Alice sends Carol a one-way job of 0.15 s every 50 ms. Each hands Carol's pad, which follows, to Bob's clerk. He
hands it on to Dave's, who reads it. Carol is moved. There is no fault, and every recipient comes at once.

Expected: the move takes well under a second. Got: Bob's hand-off is put off until the move ends, and the move waits for
the job that waits for Bob. After 4 s it opens its senders and tries again. Meanwhile all of Alice's jobs are refused.
CONTROL=1: Bob reads the pad himself.
"""
import time
import rig


def steps() -> bool:
    app = rig.program("speed_node")
    home, other, third = rig.ring(3, app)

    def clerk(node: rig.Node, name: str) -> str:
        node.run("tenant", "add", name)
        return node.mint(name, "clerk", "it", "--first-contact")

    pad, desk = home.make("carol", "pad", "plan", "--first-contact"), clerk(home, "carol")
    alice, bob, dave = clerk(other, "alice"), clerk(other, "bob"), clerk(third, "dave")
    rig.ok(app, "call", alice, "feed", desk, pad, bob, "null" if rig.CONTROL else dave, 50, 50)
    time.sleep(2)
    began = time.time()
    home.ok("tenant", "move", "carol", third.address)
    took, lines = time.time() - began, [line.split()[1:] for line in open("record")]
    refused, slowest = sum(it[0] == "refused" for it in lines), max(int(it[1]) for it in lines if it[0] == "done")
    print(f"{'BUG: ' * (slowest > 3000)}the move took {took:.1f} s, a job took {slowest} ms, and {refused} were refused")
    return slowest <= 3000


rig.main(steps)
