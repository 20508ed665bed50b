"""A salvage keeps the objects that were made after the damaged table was written."""

import json
import os
import re
from pathlib import Path

from rig import CONTROL, bug, call, lone, must, soon

node = lone()
for index in range(3):
    node.ok("tenant", "add", f"tenant{index}")
# Records are in the order of their tenants' keys.
tenants = json.loads(node.ok("--json", "tenant", "list"))
first, later, damaged = (tenant["name"] for tenant in sorted(tenants, key=lambda tenant: tenant["key"]))

# This ends the block that has the ledger's own keys.
must(call(node.make("document", "long", tenant=first), "append", "x" * 8000))
files = node.make("share", "files", tenant=damaged)
Path("file").write_bytes(os.urandom(2 << 20) + b"to find" + os.urandom(2 << 20))
for index in range(3):
    must(call(files, "put", f"file{index}", "@file"))
tree = node.folder / "data/ledger/keyspaces/1"
assert soon(lambda: (tree / "current").read_bytes()[0] > 0)
plan = node.make("document", "plan", tenant=later)
must(call(plan, "append", "sound"))
node.stop()

table = min((tree / "tables").iterdir())
with open(table, "r+b") as file:
    for place in re.finditer(b"to find", table.read_bytes()):
        file.seek(place.start())
        file.write(b"" if CONTROL else b"DAMAGE")
(node.folder / "data/ledger.salvage").touch()
node.start()
assert soon(lambda: node.run("tenant", "list").returncode == 0)
minted = node.run("ticket", "mint", later, "document", "plan")
read = minted if minted.returncode else call(minted.stdout.strip(), "read")
if read.said != "sound":
    bug(f"the later document is lost: {read.said}")
