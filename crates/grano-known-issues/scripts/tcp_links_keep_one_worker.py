"""A node that is too busy for one worker starts another, also if its links use TCP."""

import subprocess
from collections import Counter
from pathlib import Path

from rig import CONTROL, GRANO, bug, soon

settings = ["nodes=3", "peers=300", "objects=20000", "persistent=[100,1,1,1]", "duration_s=12"]
settings += ["msg_rate=400000", f"tcp_only={[] if CONTROL else [0, 1, 2]}"]
workload = Path(__file__).parents[3] / "workloads/hot-node.toml"
command = [GRANO, "bench", "run", str(workload), *[f"--set={setting}" for setting in settings]]
bench = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def has_second_worker() -> bool:
    """Each worker has a watchdog."""
    names = subprocess.run(["ps", "-eLo", "pid=,comm="], capture_output=True, text=True).stdout.splitlines()
    return any(count > 1 for count in Counter(it.split()[0] for it in names if "watchdog" in it).values())


soon(lambda: has_second_worker() or bench.poll() is not None, 100, every=0.5)
if bench.poll() is not None:
    report = bench.communicate()[0]
    assert "bystanders" in report, report
    bug("each node kept one worker")
