#!/usr/bin/env python3
"""C8, K2, C6: `retire` "has others take the node's place as a keeper", and "if either command fails, repeat it".

Four nodes. node0 has a file of 100 MB, and node3's disk has 80. node1 retires, which makes node3 a keeper of node0. That
fails, after two minutes or as here when node0 restarts, since node3 gets no copy. The operator repeats it. It needs root.

Expected: it fails again, and node1's copy stays, until node3 has one.
Got: it succeeds at once, and says to delete node1's folder. Stopping node2 then stops node0's ledger.
HOW=wait restarts nothing, and waits the two minutes.
CONTROL=1 gives node3 600 MB.
"""
import threading
from rig import *
from disks import own_mounts, sh


def test() -> list[str]:
    home, leaving, staying, heir = nodes = fleet(4, start=False)
    sh(f"mkdir -p {heir.path('data')} && mount -t tmpfs -o mode=700,size={600 if CONTROL else 80}m tmpfs {heir.path('data')}")
    try:
        start_all(nodes)
        ticket = home.document("carol")
        home.ok("object", "create", "carol", "share", "files")
        with open(work("film"), "wb") as file:
            file.write(os.urandom(100_000_000))
        must(grano("upload", home.mint("carol", "files", "share"), "film", "film"))

        def retire() -> bool:
            done = leaving.run("fleet", "retire", leaving.key)
            say(done.returncode, brief(done.said))
            return done.returncode == 0

        first = threading.Thread(target=retire)
        first.start()
        if os.environ.get("HOW") != "wait":
            time.sleep(8)
            home.kill()
            home.start().wait_ready()
        first.join()
        if not soon(retire, 30, every=5):
            return []
        leaving.stop(signal.SIGTERM)
        time.sleep(10)
        said = heir.readyz()
        staying.stop(signal.SIGTERM)
        done = call(ticket, "append", "with one member stopped")
        return [f"the heir says {said}; with node2 stopped a write gives {done.said!r}"] * (done.returncode != 0)
    finally:
        heir.kill()
        sh(f"umount {heir.path('data')}")


own_mounts()
main(test)
