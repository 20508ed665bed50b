"""C8: when `fleet add` succeeds, every node that runs has taken the new one.

A node is added, but its machine is late. So the operator takes it out of every fleet file, as the commands advise for a
node that has never run. Another node joins. When the machine comes, she repeats the `fleet add`, on that other node.

Expected: every node lists it, or the command fails.
Got: "Added", with exit 0, and none of the first four ever lists it. They hold the change for one that they have heard.
The new node says ready. `tenant find` on them says that its tenants do not exist, and `fleet status` leaves it out.
CONTROL=1 repeats the command on one of the first four.
"""

from rig import *


def test():
    nodes, address = fleet(4), new_address()
    nodes[0].ok("fleet", "add", work("late"), "-a", address)
    late = Node(work("late"))
    for node in nodes:
        with open(node.path("edited"), "w") as file:
            file.writelines(line for line in node.text("fleet.toml").splitlines(True) if late.key not in line)
        os.rename(node.path("edited"), node.path("fleet.toml"))
    soon(lambda: all(late.key not in node.ok("fleet", "list") for node in nodes), what="the edits", every=0.5)
    other = nodes[0].add("other").start()
    other.wait_ready()
    time.sleep(4)
    done = (nodes[0] if CONTROL else other).run("fleet", "add", work("late"), "-a", address)
    if done.returncode:
        return []
    late.start().wait_ready()
    late.document("carol")

    def unaware():
        return [node.name for node in nodes if late.key not in node.ok("fleet", "list")]

    if soon(lambda: not unaware(), 20, every=0.5):
        return []
    return [
        f"the command said: {done.said}",
        f"20 s later these do not list it: {unaware()}",
        f"`tenant find` says: {nodes[0].run('tenant', 'find', 'carol').said}",
    ]


main(test)
