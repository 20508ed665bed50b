#!/usr/bin/env python3
"""K2 (an old member catches up), K6 (two members never serve at once), B6, S2. Only one disk is bad at a time, and nothing is forced.

node0's whole disk gets a snapshot. Over time both its keepers are replaced, by `keeper replace`: node1 while it is down
for a repair, and node2 when its disk dies. Both come back into the fleet, node2 with an empty `data`. All five are ready.
A line is confirmed, and a ticket revoked. Then node0 boots from the snapshot. It needs root, for an ext4 image.

Expected: node0 catches up or waits. "Only keepers can notice a boot from a snapshot of the whole disk", and both run.
Got: node0 and the copy that node1 kept are a majority of the old members, and serve the old records with no grant closed.
CONTROL=1 leaves node2 its disk, so that it tells of the new keepers.
"""
from rig import *
from disks import *


def serves(node: Node, home: Node) -> bool:
    return any(it["home"] == home.key and it["serving_here"] for it in node.json("status")["ledgers"])


def test() -> list[str]:
    home, first, second, third, fourth = nodes = fleet(5, start=False)
    disk = Disk(home, 300)
    try:
        start_all(nodes)
        ticket, revoked = home.document("carol"), home.mint("carol")
        must(call(ticket, "append", "old"))
        sh(f"fsfreeze -f {home.folder} && cp --sparse=always {disk.image} {disk.image}.old; fsfreeze -u {home.folder}")

        first.kill()
        home.ok("keeper", "replace", first.key, third.id)
        first.start().wait_ready()
        second.kill() if CONTROL else second.lose_machine()
        home.ok("keeper", "replace", second.key, fourth.id)
        second.start()
        wait_all(nodes)
        must(call(ticket, "append", "confirmed"))
        home.ok("ticket", "revoke", "carol", revoked)

        disk.cut_power()
        soon(lambda: serves(third, home) or serves(fourth, home), what="the takeover")
        os.replace(disk.image + ".old", disk.image)
        disk.mount()
        home.start().wait_up()
        wrong: set[str] = set()
        for _ in range(6):
            time.sleep(2)
            serving, text = [it.name for it in nodes if serves(it, home)], call(ticket, "read")
            say(serving, repr(text.said), brief(home.readyz()))
            if len(serving) > 1:
                wrong.add(f"{serving} serve one ledger at once")
            if text.returncode == 0 and "confirmed" not in text.said:
                wrong.add(f"the document reads {text.said!r}, without its confirmed line")
            if call(revoked, "read").returncode == 0:
                wrong.add("the revoked ticket works")
        return sorted(wrong)
    finally:
        home.kill()
        disk.unmount()


own_mounts()
main(test)
