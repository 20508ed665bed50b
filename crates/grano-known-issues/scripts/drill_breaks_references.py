"""Trying out a backup breaks no reference between real nodes, also if posts were on their way when it was taken."""

from rig import CONTROL, PROBE, bug, call, fleet, must, soon

first, second, _ = fleet(program=PROBE)
carol, dave = first.make("account", "main"), second.make("account", "main", "dave")
bot = second.make("bot", "bot", "dave")
must(call(bot, "keep", first.make("document", "plan", "erin")))
must(call(carol, "set_payee", dave))
if not CONTROL:
    must(call(carol, "pay", 1))
backup = first.begin("backup", "nightly")
while not CONTROL and backup.poll() is None:
    must(call(carol, "pay", 1))
assert backup.wait() == 0
must(call(bot, "review_kept"))

first.drill("nightly")
if soon(lambda: call(bot, "review_kept").returncode, 20, every=1):
    bug("a reference between two real nodes broke")
