"""`fleet restart` cannot take back the release that it has just stopped at.

Promise (values.md): if a migration's trial fails, "the earlier program still runs". fleet.md: install the program, and
`fleet restart`; it skips only "nodes whose ledgers are in trouble".
Steps: a release whose migration fails on one document is rolled out, and the command stops at the first node, which now
serves no Doc. The operator puts the earlier program back, and runs `fleet restart` for that node.
Expected: the node restarts as the earlier program, and serves its documents. All three ledgers are sound, and both its
keepers are ready.
Got: "Restarted 0 nodes", because the node "is not ready". Its partners are refused for the same reason. No option overrides
that, and no keeper takes over, so all its documents stay down until somebody signals the process on its machine.
CONTROL=1: the operator stops and starts that node by hand.
"""

from rig import *


def main():
    with Site(program("usage_releases")).up() as s:
        bad, good = s.make(1, "bob", "doc", "bad"), s.make(1, "carol", "doc", "good")
        call(s, bad, "append", "n/a")
        call(s, good, "append", "7")
        release(s, "migrating")
        if not s.show(0, "fleet", "restart", s.address(1), "--patience", "10s").returncode:
            raise Trouble("the trial passed")
        release(s, "first")
        if CONTROL:
            s.stop(1)
            s.start(1)
            s.ready()
        else:
            s.show(0, "fleet", "restart", s.address(1))
        if (r := call(s, good, "count")).returncode:
            return f"Carol's sound document is still down: {r.stdout}{r.stderr}"


verdict(main)
