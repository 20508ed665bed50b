"""`fleet restart` ends a node for a program that cannot start on its data.

Promise (fleet.md): "Each node checks that the new program accepts its files", and the command "stops if a node refuses".
Steps: a release adds a `u64` to a saved type, and forgets `#[serde(default)]`. It is installed, and rolled out.
Expected: the node refuses, and goes on running.
Got: `node --check` passes, the node stops, and the new program exits with 65. The command waits out its patience and says
only "Connection refused". The node is gone, so `fleet restart` cannot bring the earlier program back either.
CONTROL=1: the release changes no type.
"""

from rig import *


def main():
    with Site(program("usage_releases")).up() as s:
        call(s, s.make(1, "bob", "doc", "plan"), "append", "7")
        release(s, "first" if CONTROL else "forgetful")
        s.show(1, "node", "--check")
        s.show(0, "fleet", "restart", "--patience", "20s")
        if (code := s.procs[1].poll()) is not None:
            return f"node1 has exited with {code}: {s.log(1).splitlines()[-1]}"


verdict(main)
