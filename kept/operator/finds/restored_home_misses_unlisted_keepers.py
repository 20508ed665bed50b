#!/usr/bin/env python3
"""2.1162. ledger.md: "A backup or an old copy is put back on one member: it catches up" (the fix of 2.984). No force.

A fleet of three grows by two. The disks of node1 and node2 die in turn, and `keeper replace` gives node0 the two new
nodes. A line is confirmed. Later node0 is lost too, and the three machines are rebuilt from their safe copies, node0 with
its backup. Only one of the ledger's present members was ever lost, and its real keepers run and serve throughout.

Expected: node0 catches up, or waits.
Got: it begins a new history from the backup with its two empty former keepers, and the confirmed line is gone.
Cause: as in 2.1160, the canvass asks only the nodes of an old list, which are all members of the old copy.
CONTROL=1 gives the three the present fleet.toml.
"""
from rig import *


def test() -> list[str]:
    home, first, second = nodes = fleet(3, start=False)
    for node in nodes:
        shutil.copytree(node.folder, node.folder + ".safe")
    start_all(nodes)
    ticket = home.document("carol")
    must(call(ticket, "append", "old"))
    home.ok("backup", work("backup"))
    added = [home.add(name).start() for name in ("node3", "node4")]
    wait_all(nodes + added)
    for old, new in zip((first, second), added):
        old.kill()
        home.ok("keeper", "replace", old.key, new.id)
    must(call(ticket, "append", "confirmed"))

    home.kill()
    for node in nodes:
        shutil.rmtree(node.folder)
        os.rename(node.folder + ".safe", node.folder)
        if CONTROL:
            shutil.copy(added[0].path("fleet.toml"), node.folder)
    home.ok("restore", "--live", work("backup"))
    for node in nodes:
        node.start()
    time.sleep(20)
    say([(it.name, brief(it.readyz())) for it in nodes + added])
    home.run("ticket", "reopen", "--all", timeout=70)
    read = grano("call", ticket, "read", "--timeout", "10s").said
    return [f"the document reads {read!r}, without its confirmed line"] * (read != "old\nconfirmed")


main(test)
