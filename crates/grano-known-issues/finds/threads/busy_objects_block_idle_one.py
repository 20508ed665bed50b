"""Promise (Q5): a backlog at one object holds up no other.

Steps. All settings are the defaults, and nothing fails. It needs about six cores.
1. Six clients write to a host for 4 s, so that it starts several workers. Each then starts a job of 90 s, an
   `async fn(&mut self)` that only sleeps, at eight documents. The host is now idle.
2. Another client sends 3,000 empty one-way messages to one busy document after the other. After each burst it calls a
   document that is idle. Up to five such clients try, one after the other.

Expected: that call is answered at once.
Got: after some bursts it is not answered in 15 s. It waits at its sender until the jobs end.
CONTROL=1 gives the host `threads(1)`.
"""

import rig


def has_held(is_control):
    host = rig.start("threads_cases", "host", DOCS=1 + 6 * 8, WORK_US=20, THREADS=int(is_control))
    ticket = host.stdout.readline().strip()
    for writer in [
        rig.start("threads_cases", "jobs", ticket, NUMBER=it, EACH=8, JOB_SECS=90) for it in range(6)
    ]:
        assert writer.stdout.readline() == "started\n"
    print(f"the host has {rig.workers(host)} workers")
    assert is_control or rig.workers(host) > 1, "too few cores"
    return all(rig.verdicts([rig.start("threads_cases", "beside", ticket)], 60) for _ in range(5))


rig.main(has_held)
