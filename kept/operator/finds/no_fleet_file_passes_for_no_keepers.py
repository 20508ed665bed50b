#!/usr/bin/env python3
"""2.1161. A force "refuses if newer keepers have the ledger" (2.830), and a restored home catches up (2.984).

Both keepers of node0 retire, and a line is confirmed. node0 is lost, and rebuilt as the manual's table says: "with its key,
its configuration and an empty `data`", and a backup. Its fleet.toml is not there yet. It says `starting, waiting for` the
retired two, so it is forced. Only then does it ask for its fleet file, which the operator puts back.
START=1 needs no force: the two former keepers lost their disks and were replaced, and come back empty with node0.

Expected: node0 waits, or the force is refused, since nobody could be asked. The real keepers run throughout.
Got: it goes on from the backup, the real keepers give way to it, all are ready, and the confirmed line is gone.
Cause: `stand_ins::strangers` turns `Gaps::NoFleet` into an empty set of silent nodes (`Gaps::into_nodes`), which passes.
CONTROL=1 leaves node0 its fleet.toml.
"""
from rig import *

NO_FORCE = os.environ.get("START") == "1"


def test() -> list[str]:
    home, first, second, third, fourth = nodes = fleet(5, start=False)
    shutil.copytree(home.folder, work("safe"))
    start_all(nodes)
    ticket = home.document("carol")
    must(call(ticket, "append", "old"))
    home.ok("backup", work("backup"))
    for old, new in (first, third), (second, fourth):
        if NO_FORCE:
            old.lose_machine()
            home.ok("keeper", "replace", old.key, new.id)
        else:
            soon(lambda: old.run("fleet", "retire", old.key).returncode == 0, what="the retirement", every=1)
            old.stop()
    must(call(ticket, "append", "confirmed"))

    home.kill()
    shutil.rmtree(home.folder)
    shutil.copytree(work("safe"), home.folder, ignore=None if CONTROL else shutil.ignore_patterns("fleet.toml"))
    home.ok("restore", "--live", work("backup"))
    for node in [home] + [first, second] * NO_FORCE:
        node.start()
    time.sleep(10)
    say(brief(home.readyz()))
    if not NO_FORCE:
        say("force:", home.run("keeper", "force", "--accept-loss").returncode)
    shutil.copy(third.path("fleet.toml"), home.folder)
    time.sleep(15)
    home.run("ticket", "reopen", "--all", timeout=70)
    say([(it.name, brief(it.readyz())) for it in nodes if it.process])
    read = grano("call", ticket, "read", "--timeout", "10s").said
    return [f"the document reads {read!r}, without its confirmed line"] * (read != "old\nconfirmed")


main(test)
