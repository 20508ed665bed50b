"""Records in the audit's format, for planting a violation that its checker ought to find."""

import json
import os
from pathlib import Path

from .commands import run

SECOND = 1_000_000_000


def process(node: int) -> dict[str, int]:
    return {"node": node, "life": 0}


def passes(events: list[tuple[int, int, object]]) -> bool:
    """Whether the checker finds nothing wrong. Each event comes after its second and its node."""
    began = {"Began": {"nodes": 7, "lease": 10 * SECOND, "cert_ttl": 30 * SECOND}}
    whole: list[tuple[int, int, object]] = [(0, 0, began), (0, 0, "Storm"), *events, (200, 0, "Ended")]
    entries = [{"at": second * SECOND, "by": process(node), "event": event} for second, node, event in whole]
    Path("planted.record").write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    done = run(os.environ["AUDIT"], "--recheck", ".")
    print(done.said)
    assert done.said.endswith(" violations"), "the checker cannot read the record"
    return done.returncode == 0
