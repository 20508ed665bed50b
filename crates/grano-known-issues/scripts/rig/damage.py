"""Damage to a node's store."""

import os
from pathlib import Path

from . import CONTROL, call, must, soon


def first_table(node, share):
    """Fills a share until the store has a table, and stops the node. Returns that table."""
    Path("file").write_bytes(os.urandom(4 << 20))
    for index in range(3):
        must(call(share, "put", f"file{index}", "@file"))
    tree = node.folder / "data/ledger/keyspaces/1"
    assert soon(lambda: (tree / "current").read_bytes()[0] > 0)
    node.stop()
    return min((tree / "tables").iterdir())


def salvage(node, table, offset):
    """Damages the table there, and starts the node with its operator's consent."""
    with open(table, "r+b") as file:
        file.seek(offset)
        file.write(b"" if CONTROL else b"DAMAGE")
    (node.folder / "data/ledger.salvage").touch()
    node.start()
