#!/usr/bin/env python3
"""2.1164. K3: old copies on two members: "The ledger goes on from the best copy, with grants closed" (and 2.483's fix).

node3 has taken a keeper's place at node0. Then it is put back to a snapshot from before that, and node0 is restored from a
backup. The other keeper has every record, and all nodes run. node3 says that it is ready.

Expected: node0 asks node3 to keep its ledger again, as a serving home does every 10 s, and goes on.
Got: it stays `starting, waiting for node3 (not configured to keep the ledger)`, and nobody serves its tenants.
Cause: `remind_keepers` runs only under a lease, which needs that keeper's report; `enlist_keepers` only before a first join.
By the code, a power cut at the home does as well as a restore. CONTROL=1 leaves node3 its present grano.toml.
"""
from rig import *


def test() -> list[str]:
    home, old, _, new, *_ = nodes = fleet(6)
    ticket = home.document("carol")
    new.process.send_signal(signal.SIGSTOP)
    shutil.copytree(new.folder, work("snapshot"))
    new.process.send_signal(signal.SIGCONT)
    home.ok("keeper", "replace", old.key, new.id)
    home.ok("backup", work("backup"))
    must(call(ticket, "append", "confirmed"))
    time.sleep(1)

    new.kill()
    home.lose_machine()
    if CONTROL:
        shutil.copy(new.path("grano.toml"), work("snapshot"))
    shutil.rmtree(new.folder)
    os.rename(work("snapshot"), new.folder)
    home.ok("restore", "--live", work("backup"))
    home.start()
    new.start()
    if not soon(home.serves, 45):
        return [f"node0 does not serve after 45 s: {home.readyz()[1]}; node3 says {new.readyz()[1]}"]
    home.run("ticket", "reopen", "--all")
    return ["the confirmed line is gone"] * (call(ticket, "read").said != "confirmed")


main(test)
