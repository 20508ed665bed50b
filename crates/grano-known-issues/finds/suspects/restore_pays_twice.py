"""3.901. guarantees.md, 5: "A post takes effect exactly once and in order, or else its fallback runs or it is listed.
A keyed call runs at most once in 30 days."

Alice's bank, with the manual's Account, is backed up with a payment of 30 to Bob scheduled, as an alarm that calls `pay`.
It falls due, and a keyed call pays him 5 more. Her bank is restored, and the client repeats its keyed call.

Expected: Bob has 35.
Got: Bob has 70, Alice has paid 35, and neither node lists anything.
CONTROL=1 restarts her bank in place of restoring it.
"""

from rig import *


def test():
    hers, his = alone(0), alone(1)
    alice, bob = hers.make("alice", "account", "main"), his.make("bob", "account", "main")

    def call(*words):
        return ok(app(), "call", *words)

    call(alice, "deposit", 100), call(alice, "add_payee", "bob", bob), call(alice, "pay_in", 4000, "bob", 30)
    hers.ok("backup", "backup")
    assert call(bob, "balance") == "0", "the backup came too late"
    call(alice, "pay_once", "receipt-4711", "bob", 5)
    until(20, lambda: call(bob, "balance") == "35", "the payments")
    hers.down()
    if not CONTROL:
        shutil.rmtree(f"{hers.folder}/data")
        hers.ok("restore", *["--live"] * ("--live" in hers.ok("restore", "--help")), "backup")
    hers.up()
    until(30, lambda: hers.run("tenant", "list").returncode == 0, "the start")
    if not CONTROL:
        until(20, lambda: hers.run("ticket", "reopen", "--all").returncode == 0, "reopening")
    call(alice, "pay_once", "receipt-4711", "bob", 5)
    time.sleep(35)  # A sender asks after lost posts every 30 s.
    listed = hers.ok("--json", "tenant", "posts", "alice"), his.ok("--json", "tenant", "posts", "bob")
    print("Alice has", call(alice, "balance"), "and Bob has", call(bob, "balance"), "; listed:", listed)
    return call(bob, "balance") == "35"


main(test)
