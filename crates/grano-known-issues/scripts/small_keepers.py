"""A file that is too large for the keepers' memory budget does not stop another tenant's saves."""

import os
from pathlib import Path

from rig import CONTROL, bug, call, ring, start_all

home, *keepers = nodes = ring(start=False)
for keeper in [] if CONTROL else keepers:
    keeper.set(memory_budget=16_000_000)
start_all(nodes)
share, plan = home.make("share", "files"), home.make("document", "plan", tenant="dave")
Path("file").write_bytes(os.urandom(5_000_000))
print(call(share, "--timeout", "10s", "put", "file", "@file").said)
appends = [call(plan, "--timeout", "15s", "append", "line") for _ in range(2)]
if all(done.returncode for done in appends):
    bug(f"another tenant cannot save: {appends[-1].said}; /readyz says {home.readyz()}")
