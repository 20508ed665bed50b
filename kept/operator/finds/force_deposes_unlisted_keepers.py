#!/usr/bin/env python3
"""2.1160. operating.md, Recovery: a force "refuses if newer keepers have the ledger, and names them" (the fix of 2.830).

A fleet of three renews two machines: `fleet add` twice, and `fleet retire` of node1 and node2, whose folders are deleted
as told. A line is confirmed. Then node0 is put back to a snapshot from before that (EMPTY=1: rebuilt from its first
folder). It says `starting, waiting for` the two retired nodes, and the operator forces it. Both real keepers run and serve.

Expected: the force is refused, and the new keepers go on serving the confirmed line.
Got: exit 0. node0 serves its old records, and the line is gone. With EMPTY=1 the new keepers stop, and no ticket opens.
Cause: `stand_ins::strangers` asks only the nodes of the home's own old list, which are all `known` and so need not answer.
It then passes with no answer at all. `check_may_go_alone` does not notice the new keepers' calls either.
CONTROL=1 gives node0 the present fleet.toml.
"""
from rig import *


def test() -> list[str]:
    home, first, second = nodes = fleet(3, start=False)
    shutil.copytree(home.folder, work("old"))
    start_all(nodes)
    ticket = home.document("carol")
    must(call(ticket, "append", "old"))
    if os.environ.get("EMPTY") != "1":
        home.process.send_signal(signal.SIGSTOP)
        shutil.copytree(home.folder, work("old"), dirs_exist_ok=True)
        home.process.send_signal(signal.SIGCONT)

    new = [home.add(name).start() for name in ("node3", "node4")]
    wait_all(nodes + new)
    for node in first, second:
        soon(lambda: node.run("fleet", "retire", node.key).returncode == 0, what="the retirement", every=1)
        node.stop()
        shutil.rmtree(node.folder)
    wait_all([home] + new)
    must(call(ticket, "append", "confirmed"))
    ticket_now = home.mint("carol")

    home.kill()
    if CONTROL:
        shutil.copy(home.path("fleet.toml"), work("old"))
    shutil.rmtree(home.folder)
    os.rename(work("old"), home.folder)
    home.start().wait_up()
    soon(lambda: call(ticket_now, "read").said == "old\nconfirmed", what="the takeover")
    time.sleep(5)
    say(brief(home.readyz()))
    forced = home.run("keeper", "force", "--accept-loss")
    say("force:", forced.returncode, brief(forced.said)[:150])
    time.sleep(8)
    home.run("ticket", "reopen", "--all")
    reads = [grano("call", it, "read", "--timeout", "5s").said for it in (ticket, ticket_now)]
    wrong = [f"after the force the document reads {it!r}" for it in reads if it != "old\nconfirmed"]
    return ["the force went ahead while newer keepers served"] * (forced.returncode == 0 and bool(wrong)) + wrong


main(test)
