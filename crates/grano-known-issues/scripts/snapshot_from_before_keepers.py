"""A home that was put back to before it had keepers, and went on alone, does not give its writes up unasked."""

from rig import CONTROL, Node, bug, call, lone, must, shell, soon, start_all

home = lone()
plan = home.make("document", "plan")
home.stop()
# Links keep the seals' identity, as a snapshot does.
shell("cp -a node snapshot; ln -f node/admin.witness snapshot; ln -f node/data/ledger.seal snapshot/data")
if not CONTROL:
    home.start().wait_ready()
    for _ in range(20):
        must(call(plan, "append", "rolled back"))
    home.stop()
keepers = [Node(f"keeper{index}", keeps_for=[home]) for index in (1, 2)]
home.set(keepers=keepers)
start_all([home, *keepers])
assert soon(lambda: (home.folder / "data/ledger.kept").exists())
for _ in range(3):
    soon(lambda: call(plan, "append", "rolled back").returncode == 0)
for node in (home, *keepers):
    node.kill()

shell("rm -r node; mv snapshot node")
home.start().wait_ready()
must(call(plan, "append", "confirmed"))
home.stop()
home.set(keepers=keepers)
for node in (home, *keepers):
    node.start()
assert soon(lambda: home.is_ready() or "different histories" in home.readyz()[1])
if home.is_ready() and "confirmed" not in must(call(plan, "read")):
    bug("the write that was confirmed alone is gone")
