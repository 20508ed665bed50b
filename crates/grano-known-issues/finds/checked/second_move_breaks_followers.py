"""If another tenant leaves a node during a move's hold, all references to the held objects break, and lose their messages.

Promise (docs/stopping.md): a reference that follows goes on through a move. "Its messages wait, and then start once and
in order at the next node. A call that was cut short fails as `Interrupted`."

Steps: Bob, on another node, sends Carol's pad a one-way message every 10 ms. A stranger has a call of 20 s running at
another object of Carol's, so that her move's hold lasts its 4 s. Carol is moved. A second later the operator also moves
Dave, who has no objects, from the same node.

Expected: Bob's reference works, and the pad has every message that it accepted. It has no backlog: the pad is idle.
Got: Bob's reference breaks, and the 4 s of messages that it accepted during the hold are dropped.

CONTROL=1: Dave is not moved.
"""

import time
import rig


def story(site):
    site.run(0, "tenant", "add", "carol")
    site.run(0, "tenant", "add", "dave")
    site.run(2, "tenant", "add", "bob")
    for name in "pad", "other":
        site.run(0, "object", "create", "carol", "pad", name)
    pad, other = (site.mint(0, "carol", "pad", name)["ticket"] for name in ("pad", "other"))
    bob = site.mint(2, "bob", "writer", "writer", "--first-contact")["ticket"]
    writing = site.begin(None, "call", bob, "write", pad, 9000)
    slow = site.begin(None, "call", other, "slowly", 20_000)
    time.sleep(1)
    moving = site.begin(0, "tenant", "move", "carol", site.addresses[1])
    time.sleep(1)
    if not rig.CONTROL:
        site.run(0, "tenant", "move", "dave", site.addresses[1])
    site.finish(moving)
    print("the stranger:", site.finish(slow, may_fail=True))
    report, count = site.finish(writing), site.run(None, "call", pad, "count")
    print("Bob:", report, "- the pad has", count)
    return not report["failure"] and count == report["accepted"]


rig.main(story)
