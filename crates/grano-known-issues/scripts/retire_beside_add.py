"""`fleet retire` leaves no ledger with the retired node as a keeper, also that of a node which is added meanwhile."""

import sys

from rig import CONTROL, Node, bug, call, fleet, new_address, soon

first, _, third, leaving = fleet(4)
leaving.add_tenants(600)
if not CONTROL:
    retire = leaving.begin("fleet", "retire", leaving.key)
    assert soon(first.tenants)
if first.run("fleet", "add", "added", "-a", new_address()).returncode:
    sys.exit()
added = Node("added").start().wait_ready()
if CONTROL:
    retire = leaving.begin("fleet", "retire", leaving.key)
if retire.wait():
    sys.exit()

leaving.stop()
plan = added.make("document", "plan")
third.stop()
if (done := call(plan, "append", "One node is being restarted.")).returncode:
    bug(f"with one other node stopped, the new node fails: {done.said}")
