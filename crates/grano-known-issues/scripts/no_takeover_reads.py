"""With `takeover` off and both keepers down, a document can still be read after a write to it has given up."""

from rig import CONTROL, bug, call, must, ring

home, *keepers = ring(takeover=False)
plan = home.make("document", "plan")
must(call(plan, "append", "one"))
for keeper in keepers:
    keeper.kill()
if not CONTROL:
    print(call(plan, "append", "two").said)
if (done := call(plan, "read")).returncode:
    bug(f"the home no longer serves the document: {done.said}")
