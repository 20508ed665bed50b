"""C8, C27, C29: a node that has missed a change to the fleet catches up by itself. In a container, "if the volume is
lost or rolled back, put the latest `keeping.toml` in it before you start the node" (docs/containers.md).

Four nodes run as that page says, each with the configuration from `grano init`, which never changes, and a volume.
node4 is added and node3 is retired. node0 is backed up, and then loses its volume. The operator puts the latest
`keeping.toml` in a new one, runs `grano restore --live`, and starts the node.

Expected: node0 hears of both changes within seconds, as it does if its new volume is left without the backup.
Got: it is ready, and never hears of either. It lists the retired node3 for good, so that key keeps its authority there,
and refuses node4. On every node of the fleet, `tenant add --fleet` and `tenant restore` now fail, since they wait for
node3. A restart of node0 does not help.
CONTROL=1 leaves the restore out, so node0 is filled from its keepers.
"""

from rig import *


class Contained(Node):
    def __init__(self, folder):
        self.volume = folder + ".volume"
        os.mkdir(self.volume)
        super().__init__(folder)

    def run(self, *words, **options):
        return super().run(*words, env=dict(GRANO_VOLUME=self.volume), **options)

    def start(self):
        return super().start(dict(GRANO_VOLUME=self.volume))

    def lists(self):
        listed = self.json("fleet", "list")
        return {id.split("@")[0] for id in listed["seeds"] + listed["nodes"]}


def test():
    must(grano("init", work("site"), *[word for _ in range(4) for word in ("-a", new_address())]))
    first, second, third, leaving = nodes = [Contained(work(f"site/node{index}")) for index in range(4)]
    start_all(nodes)
    second.document("carol")
    second.ok("tenant", "backup", "carol", "carol.backup")
    second.ok("fleet", "add", work("node4"), "-a", new_address())
    added = Contained(work("node4")).start()
    added.wait_ready()
    leaving.ok("fleet", "retire", leaving.key)
    leaving.stop(signal.SIGTERM)
    first.ok("backup", "node0.backup")

    first.kill()
    os.rename(first.volume, work("lost"))
    os.mkdir(first.volume)
    shutil.copy(work("lost/keeping.toml"), first.volume)
    if not CONTROL:
        first.ok("restore", "--live", "node0.backup")
    first.start().wait_ready()
    if soon(lambda: first.lists() == second.lists(), 20, every=0.5):
        second.ok("tenant", "add", "dave", "--fleet")
        return []
    first.stop(signal.SIGTERM)
    first.start().wait_ready()
    if soon(lambda: first.lists() == second.lists(), 10, every=0.5):
        return ["node0 caught up only after a restart"]
    wrong = [
        f"node0 lists the retired node: {leaving.key in first.lists()}; and the new one: {added.key in first.lists()}"
    ]
    second.ok("tenant", "remove", "carol", "--force", "--for-restore")
    for words in (("tenant", "add", "dave", "--fleet"), ("tenant", "restore", "carol.backup")):
        done = second.run(*words)
        wrong += [f"on node1, {' '.join(words)}: {done.said}"] * (done.returncode != 0)
    return wrong


main(test)
