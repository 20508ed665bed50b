"""On 32 cores, no operation of `rush-hour` fails unless a fault has touched it."""

import os
import re
from pathlib import Path

from rig import bug, run

os.chdir(Path(__file__).parents[3])
command = ["cargo", "run", "--offline", "--quiet", "--release", "--bin", "grano", "--"]
report = run(*command, "bench", "run", "workloads/rush-hour.toml", "--set=seed=7106").said
print(report)
if errors := int(re.findall(r"bystanders +(\d+) errors", report)[0]):
    bug(f"{errors} operations failed with no fault")
