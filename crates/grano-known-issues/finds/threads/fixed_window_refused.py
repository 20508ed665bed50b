"""Promise (Q4, Q2): a fixed number of calls in flight is no overload, and is not refused.

Steps. All settings are the defaults, and nothing fails. It needs several cores.
1. A host has eight documents, whose `append` takes 10 us.
2. Six clients each send 500 empty calls to each document at once, and then one more for each answer, for 20 s.

Expected: no error. No client's backlog grows after its first few milliseconds.
Got: some seconds later, calls fail as `Overloaded`: "the host is not keeping up".
CONTROL=1 gives the host `threads(1)`. It is then slower, and refuses nothing.
"""

import rig


def has_held(is_control):
    host = rig.start("threads_cases", "host", DOCS=8, WORK_US=10, THREADS=int(is_control))
    ticket = host.stdout.readline().strip()
    return rig.verdicts(
        [rig.start("threads_cases", "fixed", ticket, WINDOW=500, SECS=20) for _ in range(6)], 60
    )


rig.main(has_held)
