"""JavaScript's `narrow` takes a reply that has failed as it takes one that fails later."""

from rig import CONTROL, bug, javascript, lone

node = lone()
plan = node.make("document", "plan")
node.ok("ticket", "revoke", "carol", plan)
PROGRAM = """
const reply = me.open(args[0]), failure = reply.catch(() => {});
if (args[1] === 'late') await failure;
try {
  grano.narrow(reply, 'viewer');
} catch {
  console.log('threw');
}
"""
if javascript(PROGRAM, plan, "early" if CONTROL else "late") == "threw":
    bug("narrow threw at once")
