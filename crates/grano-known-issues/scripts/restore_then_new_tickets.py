"""`reopen --all` after a restore revives no ticket that was left closed at an earlier restore."""

import shutil

from rig import CONTROL, bug, call, lone, soon


def restore(backup):
    node.kill()
    shutil.rmtree(node.folder / "data")
    node.ok("restore", backup)
    node.start()
    assert soon(lambda: node.run("ticket", "list", "carol").returncode == 0)


node = lone()
alice, mallory = node.make("document", "plan"), node.mint("document", "plan")
node.ok("backup", "first")
node.ok("ticket", "revoke", "carol", mallory)
restore("first")
if CONTROL:
    node.ok("ticket", "reopen", "carol", alice)
else:
    node.mint("document", "plan")
assert call(mallory, "read").returncode == 77
node.ok("backup", "second")
restore("second")
node.run("ticket", "reopen", "--all")
if call(mallory, "read").returncode == 0:
    bug("a ticket that was revoked before the backup works")
