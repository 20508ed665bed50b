"""Promise (Q6, Q4): a node's tables and queues stay within its memory budget of 2 GiB, and it answers its callers.

Steps. All settings are the defaults, and nothing fails. It needs about six cores and 4 GB.
1. A host has six documents, whose `append` takes 20 us. Six clients each send bursts of up to 200 calls to one of them,
   so the host starts several workers.
2. A seventh client keeps 3,000 calls of 8 bytes in flight to each document, for 2 s. One call in 100 has a timeout of
   20 ms. That is repeated, with a new client each time, for up to 90 s.
3. If the host passes 500 MB, all its clients are killed, so that it has no load at all.

Expected: the host stays under 100 MB, since 19,000 small calls take about 5 MB.
Got: it starts almost no call, and grows by about 500 MB a second. It goes on so with no client left, past 3 GB, where
this script stops it.
CONTROL=1 leaves the timeouts out.
"""

import time
import rig

PROGRAM, LIMIT_MB = "threads_shared_docs", 3000


def has_held(is_control):
    host = rig.start(PROGRAM, "host", DOCS=6, WORK_US=20)
    ticket = host.stdout.readline().strip()
    runs, began, peak, writers = rig.follow(host), time.time(), 0, []
    while time.time() < began + 90:
        if not writers:
            writers = [
                rig.start(PROGRAM, "client", ticket, ONLY=doc, BURST=200, TASKS=1, SECS=120)
                for doc in range(6)
            ]
            time.sleep(3)
        client = rig.start(
            PROGRAM, "client", ticket, WINDOW=3000, SECS=2, EVERY=100, TIMEOUT_MS=0 if is_control else 20
        )
        while client.poll() is None and time.time() < began + 100:
            before = int(runs[0])
            time.sleep(0.5)
            size = rig.megabytes(host)
            if size > max(500, peak):
                print(
                    f"after {time.time() - began:.1f} s the host has {size} MB, and started {int(runs[0]) - before} calls in 0.5 s"
                )
                for child in [client, *writers]:
                    child.kill()
                    child.wait()
                writers = []
                print("all its clients have been killed, and each second it has", end=" ")
                for _ in range(15):
                    time.sleep(1)
                    size = rig.megabytes(host)
                    print(size, end=" ")
                    if size > LIMIT_MB:
                        print("MB")
                        return False
                print("MB")
            peak = max(peak, size)
    print(f"the host had {rig.workers(host)} workers and at most {peak} MB, and ran {runs[0]} calls")
    assert rig.workers(host) > 2, "too few cores"
    return True


rig.main(has_held)
