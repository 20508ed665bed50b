#!/usr/bin/env python3
"""C12, K15, B6: without keepers, older `data` closes every grant, so that no revoked ticket works again.

A lone node has `data` on a volume of its own, and `admin.witness` on another, as the manual advises. The volume gets a
snapshot while the node runs. A ticket is revoked, and 10 s later the machine loses power. Before the node starts, the
operator puts the snapshot back. The witness's disk is never rolled back. It needs root, for two ext4 images.

Expected: every grant is closed.
Got: the node is ready, and the revoked ticket works. The witness's count of writes is never synced.
CONTROL=1 runs `sync` on the witness before the power cut.
"""
from rig import *
from disks import *


def test() -> list[str]:
    must(grano("init", work("node"), "-a", new_address()))
    node = Node(work("node"))
    root, data, volume = Disk(node, 32), node.path("data"), work("volume.img")
    os.mkdir(data)
    sh(f"truncate -s 300M {volume} && mkfs.ext4 -q {volume} && mount -o loop {volume} {data}")
    try:
        node.start().wait_ready()
        ticket = node.document("carol")
        sh(f"sync -f {node.folder} && fsfreeze -f {data} && cp --sparse=always {volume} {volume}.old; fsfreeze -u {data}")
        node.ok("ticket", "revoke", "carol", ticket)
        assert call(ticket, "read").returncode == 77
        time.sleep(10)
        if CONTROL:
            sh(f"sync {node.path('admin.witness')}")
        node.kill()
        sh(f"umount {data}")
        root.cut_power()
        root.mount()
        sh(f"mount -o loop {volume}.old {data}")
        node.start().wait_serving()
        works = call(ticket, "append", "after the revocation").returncode == 0
        return [f"the revoked ticket works, and /readyz says {node.readyz()}"] * works
    finally:
        node.kill()
        sh(f"umount -R {node.folder}")


own_mounts()
main(test)
