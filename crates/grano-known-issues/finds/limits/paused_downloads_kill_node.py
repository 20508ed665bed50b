"""Each download that its reader has paused keeps half a MiB at the host, outside the memory budget.

Promise: tables and queues stay within the memory budget, and the greediest are refused first (guarantees: 6, Limits).
A file "is never whole in memory" (files), and a holder cannot make a node keep gigabytes (bug 9.5).

Steps: a stock node has `memory_budget` = 128 MB, and may take 1 GiB. Its share holds one file of 8 MiB. Twenty clients with a
viewer's ticket come one after another. Each begins 100 downloads, one at a time, reads the first piece of each, and keeps
the streams. No method is running, and no reply is waiting.

Expected: the node stays near its budget, or refuses the readers.
Got: it grows by up to 0.55 MB for each stream while it reports under 1 MB of its budget as used, and aborts at its cap.
CONTROL=1: the readers drop each stream after its first piece.
"""

import os
import subprocess
import time
import rig


def has_held(control):
    site = rig.Site(1, config="memory_budget = 128000000", cap_mb=1024)
    node = site.nodes[0]
    site.run(0, "tenant", "add", "carol")
    site.run(0, "object", "create", "carol", "share", "files")
    site.run(0, "ticket", "mint", "carol", "share", "files", "--out", "owner.ticket")
    site.run(0, "ticket", "mint", "carol", "share", "files", "--role", "viewer", "--out", "viewer.ticket")
    open("big", "wb").write(os.urandom(8 << 20))
    site.run(0, "upload", "owner.ticket", "big", "big")
    ticket, most = open("viewer.ticket").read().strip(), 0
    for count in range(100, 2001, 100):
        reader = rig.start(
            rig.program("limits_downloads"),
            ticket,
            "100",
            "drop" if control else "keep",
            stdout=subprocess.PIPE,
        )
        is_done = reader.stdout.readline() == "done\n"
        time.sleep(0.2)
        if node.poll() is not None:
            print(
                f"the node ended with {node.returncode}, before {count} downloads:",
                open("log0").read().strip().splitlines()[-1][:200],
            )
            return False
        most = max(most, rig.megabytes(node))
        used = site.metric(0, "grano_budget_used_bytes") / 1e6
        print(
            f"{count} downloads: the node has {rig.megabytes(node)} MB, and says that it uses {used:.1f} MB of 128"
        )
        if not is_done:
            print("a reader was refused")
            break
    return most < 3 * 128


rig.main(has_held)
