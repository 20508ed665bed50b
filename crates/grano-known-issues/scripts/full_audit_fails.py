"""The full audit finds nothing wrong."""

import os
import re
from pathlib import Path

from rig import bug, must, run

os.chdir(Path(__file__).parents[3])
done = run("cargo", "run", "--offline", "--quiet", "--release", "-p", "grano-audit", "--example", "audit")
print(done.said)
if violations := sum(map(int, re.findall(r"(?m)^(\d+) violations", done.said))):
    bug(f"the audit found {violations} violations")
must(done)
