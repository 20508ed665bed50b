"""K2, C8: if "a backup or an old copy is put back on one member, it catches up" (docs/ledger.md).

node0 is backed up. Both its keepers are then retired, so its `grano.toml` names two others. Its disk is lost, and the
operator restores the backup beside that file, which is up to date. The node is restarted once while it catches up.

Expected: it catches up from the keepers that its configuration names.
Got: within a moment of its first start it has written the backup's keepers, both retired, over `keepers` in
`grano.toml`. From the second start on it says `starting, waiting for` those two, and never serves.
CONTROL=1 leaves `data` empty, and restarts the node in the same way.
"""

from rig import *


def keepers(node):
    return set(
        re.findall(r'"([0-9a-f]{64})@', re.search(r"(?ms)^keepers = \[.*?\]", node.text("grano.toml"))[0])
    )


def test():
    home, *others = fleet(6)
    ticket = home.document("carol")
    home.ok("backup", "node0.backup")
    for node in others[:2]:
        node.ok("fleet", "retire", node.key)
        node.stop(signal.SIGTERM)
    must(call(ticket, "append", "confirmed"))
    home.lose_machine()
    if not CONTROL:
        home.ok("restore", "--live", "node0.backup")
    given = keepers(home)
    home.start().wait_up()
    time.sleep(0.5)
    home.kill()
    home.start()
    if soon(home.serves, 40):
        return []
    retired = keepers(home) == {node.key for node in others[:2]}
    return [
        f"`keepers` has changed: {keepers(home) != given}; it names the retired two: {retired}",
        f"after 40 s the node says: {home.readyz()[1]}",
    ]


main(test)
