#!/usr/bin/env python3
"""K2 (an emptied member, or one from a backup, catches up), C1, S2. Only one disk is bad at a time, and nothing is forced.

Over time the disks of node0's two keepers die. Each is replaced by `keeper replace`, and comes back into the fleet with an
empty `data`. All five are ready, and a line is confirmed. Then node0's machine is lost, and meanwhile those two restart.
It is rebuilt from the safe copy of its folder and a backup, both from before. `restore` says that it will catch up.

Expected: it catches up or waits, since two sound copies run in its fleet.
Got: it begins a new history from the backup with its former keepers, and the real keepers give way. After the
`ticket reopen --all` that it asks for, the confirmed line is gone.
HOW=empty leaves `data` empty, as in a container that has lost its volume. node0 then founds a new, empty ledger and is
ready, the real keepers stop serving, and no ticket opens.
CONTROL=1 gives node0 its latest `grano.toml`.
"""
import glob
from rig import *

IS_EMPTY = os.environ.get("HOW") == "empty"


def serves(node: Node, home: Node) -> bool:
    return any(it["home"] == home.key and it["serving_here"] for it in node.json("status")["ledgers"])


def test() -> list[str]:
    home, first, second, third, fourth = nodes = fleet(5)
    ticket = home.document("carol")
    must(call(ticket, "append", "old"))
    home.ok("backup", "node0.backup")
    for old, new in [(first, third), (second, fourth)]:
        old.lose_machine()
        home.ok("keeper", "replace", old.key, new.id)
        old.start()
        wait_all(nodes)
    must(call(ticket, "append", "confirmed"))

    home.lose_machine()
    soon(lambda: serves(third, home) or serves(fourth, home), what="the takeover")
    for old in (first, second):
        old.stop(signal.SIGTERM)
        old.start().wait_up()
        time.sleep(4)
    if not CONTROL:
        home.set(keepers=[first, second])  # As in the safe copy.
    if not IS_EMPTY:
        say(brief(home.ok("restore", "--live", "node0.backup")))
    home.start().wait_up()
    if soon(home.serves, 20) and "every grant is closed" in home.readyz()[1]:
        home.ok("ticket", "reopen", "--all")
    wrong: set[str] = set()
    for _ in range(2):
        time.sleep(2)
        serving, text = [it.name for it in nodes if serves(it, home)], call(ticket, "read")
        say(serving, text.returncode, repr(brief(text.said)), brief(home.readyz()))
        if len(serving) > 1:
            wrong.add(f"{serving} serve one ledger at once")
        if home.serves() and "confirmed" not in text.said:
            wrong.add(f"node0 serves, but the ticket gives {text.said!r}, and not its confirmed line")
    say("kept:", [brief(it) for it in glob.glob(work("site/*/data/ledger.superseded*"))], [brief(it.readyz()) for it in (third, fourth)])
    return sorted(wrong)


main(test)
