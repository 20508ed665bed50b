"""Trying out a backup changes nothing in the real fleet, also if the backup has an alarm that has since rung."""

from rig import CONTROL, PROBE, bug, call, fleet, must, soon

first, second, _ = fleet(program=PROBE)
carol, dave = first.make("account", "main"), second.make("account", "main", "dave")


def received() -> int:
    return int(must(call(dave, "balance")))


must(call(carol, "set_payee", dave))
must(call(carol, "pay_later", 100, 10))
first.ok("backup", "nightly")
assert received() == 0, "the backup took too long"
assert soon(received, every=1)
if not CONTROL:
    first.drill("nightly")
if soon(lambda: received() == 200, 20, every=1):
    bug("the real payee was paid twice")
