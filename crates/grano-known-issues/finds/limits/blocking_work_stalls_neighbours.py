"""One tenant's blocking work, moved to `spawn_blocking` as the manual says, stops its neighbours' objects and files.

Promise: "one tenant's blocking methods do not hold up others" (guarantees: 6). Methods "should move blocking work to
`spawn_blocking`" (concepts), and the log of a slow call gives the same advice (calls).

Steps: one node with default settings. Tenant Mallory has a method that blocks for 5 s in `spawn_blocking`. A client makes one
burst of 4,000 such calls, far below any quota. A second later, tenant Carol's users open a document that is not in memory
and download a small file, and the operator creates an object and revokes a ticket.

Expected: each takes its usual 0.1 s.
Got: the document and the file wait 34 s, behind Mallory's whole backlog. The node says `ready`.
CONTROL=1: Mallory's method waits as long, but with no thread.
"""

import os
import subprocess
import threading
import time
import rig


def has_held(control):
    command = rig.program("limits_blocking")
    site, failures = rig.Site(1, command), []
    for tenant, kind in [("mallory", "converter"), ("carol", "document"), ("carol", "share")]:
        site.run(0, "tenant", "add", tenant, check=False)
        site.run(0, "object", "create", tenant, kind, kind)
        site.run(0, "ticket", "mint", tenant, kind, kind, "--out", f"{tenant}.{kind}")
    site.run(0, "ticket", "mint", "carol", "share", "share", "--out", "spare")
    open("file", "wb").write(os.urandom(100_000))
    site.run(0, "upload", "carol.share", "file", "file")
    # So that Carol's document is not in memory, as after any 20 s without use.
    site.nodes[0].terminate()
    site.nodes[0].wait()
    site.up(0)
    assert site.becomes_ready(0, 20)
    site.run(0, "call", "carol.share", "list")

    ticket = open("mallory.converter").read().strip()
    burst = rig.start(
        command, ticket, "wait" if control else "convert", env={"CALLS": "4000"}, stdout=subprocess.PIPE
    )
    assert burst.stdout.readline() == "sent\n"
    time.sleep(1)

    def timed(what, *words):
        start = time.time()
        done = site.run(0, *words, check=False)
        took = time.time() - start
        print(f"{what}: {took:.1f} s, exit {done.returncode} {done.stderr.strip()[:150]}", flush=True)
        failures.extend([what] if done.returncode or took > 5 else [])

    jobs = [
        ("append to Carol's document", "call", "carol.document", "append", "hello"),
        ("download Carol's file", "download", "carol.share", "file", "copy"),
        ("create an object for Carol", "object", "create", "carol", "document", "second"),
        ("revoke a ticket of Carol's", "ticket", "revoke", "carol", "spare"),
    ]
    threads = [threading.Thread(target=timed, args=job) for job in jobs]
    [it.start() for it in threads]
    time.sleep(2)
    print("the node is ready:", site.becomes_ready(0, 1))
    [it.join() for it in threads]
    return not failures


rig.main(has_held)
