"""Promise (Q1, Q4, O9): a sender who awaits `ready()` before each message is not refused for a busy host. What a host has
no time for waits at the sending node, and nothing breaks without a fault.

Steps. All settings are the defaults, and nothing fails.
1. A host has 16 documents, whose `append` takes 20 ms.
2. Five clients each send one-way messages of 1 MB to all of them for 3 s. They await `ready()` before each, and then flush.

Expected: they are slowed down, and each flush succeeds.
Got: within a second the host ends most or all of their sessions, with "a one-way message was turned away: the node's memory
budget has no more room". All their references to that tenant break, and accepted messages are lost.
CONTROL=1 has two clients, which are also far quicker than the host.
"""

import rig


def has_held(is_control):
    host = rig.start("threads_cases", "host", DOCS=16, WORK_US=20_000)
    ticket = host.stdout.readline().strip()
    clients = [
        rig.start("threads_cases", "polite", ticket, TASKS=16, SIZE=1_000_000, SECS=3)
        for _ in range(2 if is_control else 5)
    ]
    return rig.verdicts(clients, 60)


rig.main(has_held)
