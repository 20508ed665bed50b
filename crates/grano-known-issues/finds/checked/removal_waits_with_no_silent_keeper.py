"""After a plain restart and a move, `tenant remove` takes over a minute though every node answers.

Promise (docs/sharing.md, Revoking): "Just after a restart or a move it can take 18.4 s. Deleting an object or removing
a tenant waits likewise, and a removal up to 81 s if a keeper has been silent since the node started."

Steps: node 0 is stopped with SIGTERM, started, and is ready. Carol is moved from it to node 1, and removed there.
She has no objects, no messages and no holders.

Expected: at most 18.4 s.
Got: about 80 s.

CONTROL=1: there is no restart.
"""

import os
import signal
import time
import rig


def story(site):
    site.run(0, "tenant", "add", "carol")
    if not rig.CONTROL:
        site.nodes[0].send_signal(signal.SIGTERM)
        site.nodes[0].wait()
        time.sleep(1)
        site.start(0)
        site.await_ready(0)
    site.run(0, "tenant", "move", "carol", site.addresses[1])
    began = time.time()
    print(site.run(1, "tenant", "remove", "carol", may_fail=True), f"after {time.time() - began:.1f} s")
    return time.time() - began < 22


rig.main(story, program=os.environ["GRANO"])
