"""The posts whose effects a restored receiver has lost are listed, also if their sender sends no more."""

import time

from rig import CONTROL, PROBE, Node, bug, call, must, shell, soon, start_all

first, second = Node.init("first", PROBE), Node.init("second", PROBE)
start_all([first, second])
carol, dave = first.make("account", "main"), second.make("account", "main", "dave")
must(call(carol, "set_payee", dave))
second.ok("backup", "nightly")
must(call(carol, "pay", 100))
assert soon(lambda: call(dave, "balance").said == "100")
# A sender keeps a delivered post for up to 5 s.
time.sleep(10)

second.kill()
shell("rm -r second/data second/admin.*")
second.ok("restore", "nightly")
assert soon(second.start().tenants)
second.ok("ticket", "reopen", "--all")
assert must(call(dave, "balance")) == "0"
if CONTROL:
    must(call(carol, "pay", 1))
if not soon(
    lambda: "failed" in first.ok("tenant", "posts", "carol") + second.ok("tenant", "posts", "dave"), every=2
):
    bug("the lost payment is listed nowhere")
