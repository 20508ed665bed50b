"""A node that was salvaged has a way off its damaged store, also if the damage is in a grant's record."""

import re

from rig import bug, lone, soon
from rig.damage import first_table, salvage

node = lone()
files = node.make("share", "files")
for _ in range(60):
    node.mint("share", "files", "--label", "to find" + "." * 150)
table = first_table(node, files)
# The first half of them are in the log.
places = [found.start() for found in re.finditer(b"to find", table.read_bytes())]
salvage(node, table, places[len(places) * 3 // 4])
assert soon(lambda: node.run("tenant", "list").returncode == 0)
backup = node.run("backup", "backup")
if backup.returncode:
    bug(f"no backup can be taken: {backup.said}")
