"""Makes a table of the rounds in its input, and weighs the browser's part of the folder that it is given."""

import gzip
import json
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median

GOALS = [
    ("Python", "pycapnp", 100, 3),
    ("Python", "pycapnp", 1, 1),
    ("Node", "Cap'n Web", 100, 2),
    ("Node", "Cap'n Web", 1, 0.5),
]


def spread(rounds: Iterable[float], form: str) -> str:
    ordered = sorted(rounds)
    return f"{median(ordered):{form}} ({ordered[0]:{form}} to {ordered[-1]:{form}})"


rates: dict[tuple[str, int], list[float]] = defaultdict(list)
costs: dict[tuple[str, int], list[float]] = defaultdict(list)
for name, in_flight, rate, cost in map(json.loads, sys.stdin):
    rates[name, in_flight].append(rate)
    costs[name, in_flight].append(cost)

print("| Median (range) | In flight | Calls a second | The rival's | Times | Goal | Callers' us a call |")
print("|---|---|---|---|---|---|---|")
for name, rival, in_flight, goal in GOALS:
    ours, theirs = rates[name, in_flight], rates[rival, in_flight]
    times = spread((one / other for one, other in zip(ours, theirs, strict=True)), ".2f")
    cpu = " and ".join(f"{median(costs[it, in_flight]):.1f}" for it in (name, rival))
    cells = [in_flight, spread(ours, ",.0f"), spread(theirs, ",.0f"), times, goal, cpu]
    print(f"| {name} against {rival}", *cells, sep=" | ", end=" |\n")

files = [it for it in Path(sys.argv[1]).iterdir() if it.suffix != ".ts" and it.stem not in ("node", "udp")]
size = sum(len(gzip.compress(it.read_bytes())) for it in files)
print(f"\nThe browser package is {size / 1000:.0f} kB gzipped. The goal is 500.")
