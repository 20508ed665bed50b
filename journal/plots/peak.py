#!/usr/bin/env python3
"""Where a traced run's time went. Usage: peak.py REPORT.json SECOND..., where the seconds bound its phases."""

import json
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path
from statistics import median

report = json.loads(Path(sys.argv[1]).read_text())
excess = report["excess_ms"]["all"]
print(
    f"valid {report['valid']}, violations {sum(report['violations'].values())}, errors {report['bystander_errors']},",
    f"broken {report['bystander_broken_refs']}, excess {excess['p50']}/{excess['p99']}, cores {report['cores']:.1f},",
    f"recovered {[fault['recovered_s'] for fault in report['faults']]}",
)
timed = [second for second in report["seconds"] if second["t"] >= 10]
print("p99 from 10 s:", *(round(second["excess_ms"]["all"]["p99"] or -1) for second in timed))

for start, end in pairwise(map(int, sys.argv[2:])):
    rows = [row for row in report["trace"] if start <= row["t"] < end]

    def by_node(field: str) -> Counter[int]:
        """Thousands a second, which for milliseconds is threads."""
        sums: Counter[int] = Counter()
        for row in rows:
            sums[row["node"]] += sum(worker[field] for worker in row["workers"]) / (end - start) / 1000
        return sums

    cores = sorted(by_node("cpu_ms").items(), key=lambda pair: pair[1])
    middle = median(second["excess_ms"]["all"]["p50"] or 1e9 for second in timed if start <= second["t"] < end)
    still = max(rows, key=lambda row: row["standstill_ms"])
    slow = Counter(node for share in report["slowest_shares"] if start <= share["at_s"] < end for node in set(share["nodes"]))
    print(
        f"{start}-{end}: p50 {middle:.1f};",
        *(f"{field.removesuffix('_ms')} {by_node(field).total():.1f}" for field in ("started", "cpu_ms", "sockets_ms", "core_wait_ms", "link_wait_ms", "worker_wait_ms")),
        f"; nodes {cores[len(cores) // 2][1]:.1f}/{cores[len(cores) * 9 // 10][1]:.1f}/{cores[-1][1]:.1f}@{cores[-1][0]};",
        f"workers {max(len(row['workers']) for row in rows)};",
        f"waiting {max((sum(worker['messages'] for worker in row['workers']), row['node']) for row in rows)};",
        f"still {still['standstill_ms']:.0f}@{still['node']}; slowest {slow.most_common(2)}",
    )
print(*report["first_bystander_errors"][:1])
