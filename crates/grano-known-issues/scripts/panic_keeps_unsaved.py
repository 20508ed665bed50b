"""A panic leaves no trace, also in an `Unsaved` field, and if the method had changed nothing else."""

from rig import CONTROL, PROBE, bug, call, lone, must

account = lone(PROBE).make("account", "main")
if not CONTROL:
    assert "panicked" in call(account, "bill", "roof", 900, 0).said
must(call(account, "bill", "roof", 900, 3))
if must(call(account, "balance")) != "300":
    bug("the order of the call that panicked counts as billed")
