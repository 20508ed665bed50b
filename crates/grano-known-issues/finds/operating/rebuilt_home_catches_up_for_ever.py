"""C1, C3: "keep a safe copy of each folder, since with it an empty machine can take a node's place", and `/readyz` says
why a node is not ready. If both its keepers have been replaced, the manual has it say `starting, waiting for KEY`
or `kept by KEY and KEY, which are not configured`, and gives the cure.

Both keepers of node0 are replaced with `keeper replace`, and go on running. node0's machine is then rebuilt from the
folder that `grano init` wrote.

Expected: it catches up, or says that its `keepers` are out of date.
Got: it says `catching up` for ever, with nothing applied and nothing in its log. A keeper goes on serving.
CONTROL=1 replaces only one keeper.
"""

from rig import *


def test():
    home, *others = nodes = fleet(5, start=False)
    shutil.copytree(home.folder, work("safe"))
    start_all(nodes)
    home.document("carol")
    for old, new in list(zip(others[:2], others[2:], strict=False))[: 1 if CONTROL else 2]:
        home.ok("keeper", "replace", old.key, new.id)
    home.kill()
    shutil.rmtree(home.folder)
    shutil.copytree(work("safe"), home.folder)
    home.start().wait_up()
    if soon(
        lambda: (
            home.serves()
            or re.search("not configured|starting, waiting for", home.readyz()[1])
            and time.time() > START + 20
        ),
        45,
        every=0.5,
    ):
        return []
    return [
        f"after 45 s it says: {home.readyz()[1]}; applied: {home.json('status')['ledgers'][0]['applied']}"
    ]


main(test)
