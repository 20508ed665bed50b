"""A disk that takes 5.5 s for each sync only delays a revocation."""

from rig import CONTROL, bug, lone

node = lone(slow_disk=True)
ticket = node.make("document", "plan")
node.delay_syncs(1 if CONTROL else 5.5)
if (done := node.run("ticket", "revoke", "carol", ticket)).returncode:
    bug(f"the revocation failed, though every sync succeeds: {done.said}")
