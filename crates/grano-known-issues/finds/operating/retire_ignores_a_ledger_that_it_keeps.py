"""C8, K2: `retire` "has others take the node's place as a keeper", and then says that the node "keeps no ledger".

A node is set up by hand, as "Configuration" in docs/operating.md describes: it has `keepers`, and those have it in
`keeps_for`. It has no `fleet`, which is the default. Its two keepers are in a fleet of five, and are retired in turn.

Expected: `retire` refuses, since the node is a member of a ledger that nobody has relieved it of.
Got: both exit with 0: "keeps no ledger and has left the fleet. Stop it, delete its folder". Once the operator has done
so, that ledger has one copy, and its tickets have stopped working.
CONTROL=1 puts the node in the fleet.
"""

from rig import *


def test():
    nodes = fleet(5)
    keepers = nodes[3:]
    if CONTROL:
        ward = nodes[0].add("ward", *keepers)
    else:
        must(grano("init", work("ward"), "-a", new_address()))
        ward = Node(work("ward"))
        ward.set(keepers=keepers)
        for keeper in keepers:
            kept = re.findall(
                r'"(\S+@\S+)"', re.search(r"(?ms)^keeps_for = \[.*?\]", keeper.text("grano.toml"))[0]
            )
            keeper.set(keeps_for=kept + [ward])
            keeper.stop(signal.SIGTERM)
            keeper.start().wait_ready()
    ward.start().wait_ready()
    ticket = ward.document("carol")
    must(call(ticket, "append", "confirmed"))
    said = []
    for keeper in keepers:
        done = keeper.run("fleet", "retire", keeper.key)
        if done.returncode:
            return []
        said.append(f"retire said: {done.said}")
        keeper.stop(signal.SIGTERM)
        shutil.rmtree(keeper.folder)
    time.sleep(4)
    done = call(ticket, "append", "later")
    return (
        said + [f"the ticket now fails: {done.said}", f"its node says: {ward.readyz()[1]}"]
        if done.returncode
        else []
    )


main(test)
