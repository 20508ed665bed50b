#!/usr/bin/env python3
"""2.1163. K6, T1: when the home's process ends, a keeper serves the same tickets about 3 s later. This is the only fault.

node0 gets `keeper replace` (RETIRE=1: its keeper runs `fleet retire`), and is killed as soon as the change has reached
the disk of the keeper that stays. The old keeper, the one that stays and the new one all run. It tries up to four times.

Expected: a keeper takes over, and "whoever leads finishes" the change.
Got: nobody serves until the home is back. Both keepers have every record, and say `waiting for a majority`.
Cause: `change_keepers` makes the new keeper a voter before it has started, and its start (`gather`) must hear the home.
Every majority of the new members then needs the dead home or that keeper.
KEEPER=1 kills the keeper that stays instead, and then the live home can save nothing.
CONTROL=1 kills just after the command has returned.
"""
import glob
from rig import *


def written(node: Node) -> list[int]:
    return [os.stat(it).st_mtime_ns for it in glob.glob(node.path("data/ledger/**"), recursive=True)]


def test() -> list[str]:
    home, old, staying, *heirs = nodes = fleet(7)
    ticket = home.document("carol")
    must(call(ticket, "append", "confirmed"))
    victim = staying if os.environ.get("KEEPER") == "1" else home
    for new in heirs:
        time.sleep(3)
        before, words = written(staying), [home.folder, "keeper", "replace", old.key, new.id]
        if os.environ.get("RETIRE") == "1":
            words = [old.folder, "fleet", "retire", old.key]
        change = subprocess.Popen([command(), "-c", *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=ENV)
        if CONTROL:
            change.wait()
        soon(lambda: written(staying) != before, 10, "the change", every=0)
        victim.kill()
        change.kill()
        if not soon(lambda: grano("call", ticket, "append", "more", "--timeout", "5s").returncode == 0, 30):
            for node in filter(lambda it: it.process, nodes):
                say(node.name, brief([it["phase"][:90] for it in node.json("status")["ledgers"] if it["home"] == home.key]))
            return [f"30 s after {victim.name} was killed nothing can be saved, though all other nodes run"]
        if CONTROL:
            break
        victim.start()
        wait_all(nodes)
        time.sleep(3)
        old = new if new.key in home.text("grano.toml").split("keepers = ")[1].split("]")[0] else old
    return []


main(test)
