"""With `ledger.salvage`, a node serves what it can read though a table's first block is damaged."""

from rig import bug, lone, soon
from rig.damage import first_table, salvage

node = lone()
salvage(node, first_table(node, node.make("share", "files")), 100)
assert soon(lambda: node.process.poll() is not None or node.is_ready())
if node.process.poll() is not None:
    bug(f"the salvage is refused: {node.log().splitlines()[-1]}")
