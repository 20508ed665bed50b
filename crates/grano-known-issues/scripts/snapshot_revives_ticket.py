"""A revocation is final, also if a node with no keepers is put back to a snapshot of its whole disk."""

import os
import shutil
import time
from pathlib import Path

from rig import CONTROL, bug, call, lone, shell

node = lone()
revoked = node.make("document", "plan")
time.sleep(2)
shell("cp -a node snapshot")
node.ok("ticket", "revoke", "carol", revoked)
node.kill()
# Files that are overwritten in place keep their identity, as they do in a snapshot.
shell("rm -r node; cp -a snapshot node" if CONTROL else "cp -a snapshot/. node")
# A reboot ends what the node keeps in memory.
for link in Path(f"/dev/shm/grano-{os.geteuid()}").glob("*/folder"):
    if link.resolve() == Path("node/data").resolve():
        shutil.rmtree(link.parent)
node.start().wait_ready()
if call(revoked, "read").returncode == 0:
    bug("the revoked ticket works again")
