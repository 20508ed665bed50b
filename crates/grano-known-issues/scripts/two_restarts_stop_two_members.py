"""Two `fleet restart`s at once never have two members of one ledger down together."""

import os
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, GRANO, bug, fleet

installed = Path(shutil.copy(GRANO, "grano")).absolute()
nodes = fleet(program=str(installed))
# The new program takes 4 s to start a node, so that restarts which overlap can be seen to.
Path("new").write_text(f'#!/bin/sh\ncase "$*" in *" node") sleep 4;; esac\nexec {GRANO} "$@"\n')
os.chmod("new", 0o755)
os.rename("new", installed)
restarts = [
    subprocess.Popen([GRANO, "-c", node.folder, "fleet", "restart"]) for node in nodes[: 1 if CONTROL else 3]
]
while any(restart.poll() is None for restart in restarts):
    if sum(node.readyz()[0] == 0 for node in nodes) > 1:
        bug("two members of a ledger are down together")
