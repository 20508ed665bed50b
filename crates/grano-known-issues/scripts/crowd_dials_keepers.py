"""On 32 cores, 100,000 clients of a node with keepers are back within 30 s of its restart."""

import os
import re
from pathlib import Path

from rig import bug, run

os.chdir(Path(__file__).parents[3])
command = ["cargo", "run", "--offline", "--quiet", "--release", "--bin", "grano", "--", "bench", "crowd"]
options = "--over udp --clients 100000 --threads 6 --cores 0,1,2,3,4,5 --keepers --restart --patience 30"
report = run(*command, *options.split(), "--seed=55611").said
print(report)
if missing := 100_000 - int(re.findall(r"restart: .* then (\d+) clients", report)[0]):
    bug(f"{missing} clients were not back")
