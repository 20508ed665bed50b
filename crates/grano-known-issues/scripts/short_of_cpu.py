"""Nodes that get far more load than their one core can take refuse calls, and break no references."""

import os
import re
from pathlib import Path

from rig import CONTROL, bug, grano

os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
settings = ["objects=60000", "duration_s=30", "faults=[]", "bursts=[]", "persistent=[100,1,1,1]"]
if CONTROL:
    settings += ["msg_rate=1000", "share_rate=100", "reexport_rate=10"]
workload = Path(__file__).parents[3] / "workloads/rush-hour.toml"
report = grano("bench", "run", workload, *[f"--set={setting}" for setting in settings]).said
print(report)
if broken := int(re.findall(r"(\d+) broken references", report)[0]):
    bug(f"{broken} references broke with no fault")
