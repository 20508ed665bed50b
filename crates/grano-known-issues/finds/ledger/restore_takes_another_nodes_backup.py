#!/usr/bin/env python3
"""C39 (`restore` checks the whole backup before it fills a folder), C37, C19.

node0's disk is lost, and the operator gives `restore --live` the backup of node1, which keeps node0's ledger.

Expected: it is refused, since the backup names its node.
Got: "The node will catch up from its keepers", and `node --check` passes. Each start then exits with 1, which systemd
retries for ever, and the right backup is refused because the folder is not empty.
CONTROL=1 gives node0's own backup.
"""
from rig import *


def test() -> list[str]:
    home, keeper, _ = fleet(3)
    home.document("carol")
    (home if CONTROL else keeper).ok("backup", "the.backup")
    home.lose_machine()
    restored = home.run("restore", "--live", "the.backup")
    if restored.returncode:
        return []
    checked = home.run("node", "--check").returncode
    home.start()
    soon(lambda: home.process.poll() is not None or home.serves(), what="the start")
    if home.process.poll() is None:
        return []
    return [f"{restored.said!r}; the check exits with {checked}, and the start with {home.process.returncode}: {home.log().splitlines()[-1]}"]


main(test)
