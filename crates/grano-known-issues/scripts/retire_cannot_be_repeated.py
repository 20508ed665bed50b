"""A repeat of an interrupted `fleet retire` succeeds, or says that the node has retired."""

from rig import CONTROL, bug, fleet, soon

*staying, leaving = fleet(4)
leaving.add_tenants(100)
if not CONTROL:
    first = leaving.begin("fleet", "retire", leaving.key)
    assert soon(staying[0].tenants)
    first.terminate()
    soon(lambda: all(leaving.key not in node.text("fleet.toml") for node in staying))


def has_retired() -> bool:
    done = leaving.run("fleet", "retire", leaving.key)
    print(done.returncode, done.said)
    return done.returncode == 0 or "retired" in done.said


if not soon(has_retired, 10, every=3):
    bug("no repeat says that the node has retired")
