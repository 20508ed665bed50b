"""C8, K2: `retire` "has others take the node's place as a keeper", and then says that the node "keeps no ledger".

A fleet of five has had a sixth node added. The operator retires node0 and that sixth at the same time, with no options.
The second command starts a few milliseconds after the first. Up to four gaps are tried, each on a new fleet.

Expected: one command fails, or every ledger has two keepers that are still in the fleet.
Got: both exit with 0. node4 has replaced node0 with the sixth, which agreed just before it began to retire, and joined
just after it had finished. Nothing mends that. Once the two are stopped, node4's ledger has two copies, and its tickets
fail while its other keeper restarts. A `keeper replace` beside a `retire` does the same.
CONTROL=1 runs the second command after the first.
"""

import threading
from rig import *


def attempt(gap):
    shutil.rmtree(work("site"), ignore_errors=True)
    first, *staying = nodes = fleet(5)
    added = staying[0].add("site/node5").start()
    added.wait_ready()
    ticket, outcomes = staying[3].document("carol"), []

    def retire(node):
        return outcomes.append(node.run("fleet", "retire", node.key))

    other = threading.Thread(target=retire, args=[first])
    other.start()
    other.join(None if CONTROL else gap)
    retire(added)
    other.join()
    time.sleep(7)

    def members(node):
        return json.dumps(node.json("status")["ledgers"][0]["members"])

    wards = [node.name for node in staying if added.key in members(node)]
    say(
        f"with a gap of {gap} s they exited with",
        [it.returncode for it in outcomes],
        "and the sixth keeps for",
        wards,
    )
    if any(it.returncode for it in outcomes) or not wards:
        for node in nodes + [added]:
            node.kill()
        return []
    stop_all([first, added], signal.SIGTERM)
    wrong = [f"retire said: {it.said}" for it in outcomes] + [f"the retired node5 is a keeper of {wards}"]
    staying[0].stop(signal.SIGTERM)
    time.sleep(3)
    done = call(ticket, "append", "one node is being restarted")
    return wrong + [f"with one node of the fleet stopped, a ticket fails: {done.said}"] * (
        done.returncode != 0
    )


def test():
    for gap in [0.03] if CONTROL else [0.03, 0.06, 0.015, 0.1]:
        if wrong := attempt(gap):
            return wrong


main(test)
