"""C8, C14, C24: "for a node that is lost, run `retire` on the keeper that serves its tenants", and `tenant restore`
brings a removed tenant back.

Carol is being rolled back as documented. After `tenant remove --for-restore`, her node is lost, key and all.
A keeper takes its other tenant over.

Expected: some command restores Carol, or retires the node.
Got: each refers to another. `retire` says to restore her or remove her for good. `restore` says, on every node, to do so
on the lost one. `remove` knows no such tenant. Her name stays taken in the whole fleet.
CONTROL=1 loses the node after the restore.
"""

from rig import *


def test():
    home, *others = fleet(4)
    home.document("carol")
    dave = home.document("dave")
    home.ok("tenant", "backup", "carol", "carol.backup")
    home.ok("tenant", "remove", "carol", "--force", "--for-restore")
    if CONTROL:
        home.ok("tenant", "restore", "carol.backup")
    home.kill()
    must(call(dave, "read"))
    keeper = next(node for node in others if "dave" in node.tenants())
    tries = [
        (keeper, "fleet", "retire", home.key),
        *[(node, "tenant", "restore", "carol.backup") for node in others],
        (keeper, "tenant", "remove", "carol", "--force"),
        (keeper, "fleet", "retire", home.key),
    ]
    wrong = []
    for node, *words in tries:
        done = node.run(*words)
        if done.returncode == 0:
            return []
        wrong.append(f"{node.name}, {' '.join(words[:2])}: {done.said}")
    return wrong


main(test)
