"""C26: in `fleet restart`, "nodes that share a ledger never restart together, so with keepers, tickets work throughout".

Eight nodes in a ring are restarted with `--at-once 2`, from node0. After node1, it will take node2 and node5 together,
since they share no ledger. While node1 restarts, `fleet add` gives the fleet a new node, which those two keep.
A `keeper replace`, a retirement or a spare changes who shares a ledger in the same way.

Expected: the command sees who shares a ledger when each node's turn comes.
Got: it goes by the lists from its start. Both keepers of the new node are down together, so its writes stop. If they
are slow to return, as the new program is here, its callers' references break and its ticket cannot be opened.
The command exits with 0.
CONTROL=1 adds the node before the command begins.
"""

import threading
from rig import *

# The "new program". It waits at a start for as long as the file `hold` beside the node's folder exists.
PROGRAM = """#!/bin/bash
case "$*" in *--check*) ;; *) echo > "$2.down"; for _ in $(seq 600); do [ -e "$2.hold" ] && sleep 0.1; done;; esac
exec -a "$0" "{}" "$@"
"""


def test():
    os.symlink(command(), work("grano"))
    nodes = fleet(8, binary=work("grano"), threads=1)
    first, keepers, outcome = nodes[1], [nodes[2], nodes[5]], []
    with open(work("next"), "w") as file:
        file.write(PROGRAM.format(command()))
    os.chmod(work("next"), 0o755)

    def add():
        nodes[0].ok(
            "fleet",
            "add",
            work("node8"),
            "-a",
            new_address(),
            "--keeper",
            keepers[0].key,
            "--keeper",
            keepers[1].key,
        )
        added = Node(work("node8")).start()
        added.wait_ready()
        return added.document("carol")

    for node in nodes:
        node.binary = None
    ticket = add() if CONTROL else None
    os.rename(work("next"), work("grano"))
    for node in [first, *keepers]:
        open(node.folder + ".hold", "w").close()
    restart = threading.Thread(
        target=lambda: outcome.append(nodes[0].run("fleet", "restart", "--at-once", 2))
    )
    restart.start()
    soon(lambda: os.path.exists(first.folder + ".down"), what="the first restart")
    ticket = ticket or add()
    os.remove(first.folder + ".hold")
    soon(lambda: os.path.exists(keepers[0].folder + ".down"), what="the second restart")
    time.sleep(4)
    together = os.path.exists(keepers[1].folder + ".down")
    done = call(ticket, "append", "during the restart")
    for node in keepers:
        os.remove(node.folder + ".hold")
    restart.join()
    wrong = ["both keepers of one ledger were restarting at once"] * together
    wrong += [f"meanwhile its ticket failed: {done.said}"] * (done.returncode != 0)
    return wrong and wrong + [f"the command exited with {outcome[0].returncode}: {outcome[0].said}"]


main(test)
