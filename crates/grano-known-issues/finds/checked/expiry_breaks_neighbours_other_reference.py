"""One reference's expiry or revocation during a move breaks its holder's other references, and drops their messages.

Promise (docs/stopping.md): a reference that follows goes on through a move, and "its messages wait, and then start
once and in order at the next node". A move "first finishes the work that has been accepted".

Steps: Bob and Carol are tenants of one node. Bob sends Carol's pad a one-way message every 10 ms, through a ticket that
nobody revokes. He also has a second reference to that pad, which he does not use. Carol is moved to another node. A
call of 2 s makes the move's hold last that long, and ends well before the cut. During the hold the second reference
expires, or with BY=revocation its ticket is revoked.

Expected: Bob's first reference works, and the pad has every message that it accepted.
Got: it breaks with "the peer has moved, or was removed", and all that it accepted during the hold is dropped.

CONTROL=1: the second reference stays valid.
"""

import os
import time
import rig


def story(site):
    for name in "carol", "bob":
        site.run(0, "tenant", "add", name)
    site.run(0, "object", "create", "carol", "pad", "pad")
    first, second = (site.mint(0, "carol", "pad", "pad") for _ in range(2))
    bob, pad = site.mint(0, "bob", "writer", "writer", "--first-contact")["ticket"], first["ticket"]
    is_revoked = os.environ.get("BY") == "revocation"
    if is_revoked:
        writing = site.begin(None, "call", bob, "write_beside", pad, 6000, second["ticket"])
    else:
        writing = site.begin(
            None, "call", bob, "write_beside_expiring", pad, 6000, 600_000 if rig.CONTROL else 2000
        )
    time.sleep(0.7)
    slow = site.begin(None, "call", pad, "slowly", 2300)
    time.sleep(0.3)
    moving = site.begin(0, "tenant", "move", "carol", site.addresses[1])
    time.sleep(1)
    if is_revoked and not rig.CONTROL:
        site.run(0, "ticket", "revoke", "carol", second["grant"])
    site.finish(slow)
    site.finish(moving)
    report, count = site.finish(writing), site.run(None, "call", pad, "count")
    print("Bob:", report, "- the pad has", count)
    return not report["failure"] and count == report["accepted"]


rig.main(story)
