"""The manual's example of `on_start` can never start again once its tenant has been moved.

Promise (operating.md): `tenant move` is an ordinary operation, and cli.md offers the guestbook as the model for `on_start`.
Steps: three nodes run that example, unchanged, each with its own tenant. One tenant is moved, and the fleet is restarted.
Expected: three nodes are ready.
Got: the old home exits with 1, "the program's own work has failed: peer ... has moved", and does so at every later start.
(It also exits if its keepers come up over 30 s after it, though grano.service says that it waits "however long they take".)
CONTROL=1: no tenant is moved.
"""

from rig import *


def main():
    with Site(program("usage_guestbook")) as s:
        for i in range(3):
            path = f"{s.dir}/site/node{i}/grano.toml"
            text = open(path).read()
            open(path, "w").write(f'app = {{ tenant = "t{i}" }}\n' + text)
        s.up()
        time.sleep(2)
        if not CONTROL:
            s.run(0, "tenant", "move", "t0", s.address(1))
        s.show(1, "fleet", "restart", "--patience", "15s")
        time.sleep(3)
        if s.procs[0].poll() is None:
            return
        s.start(0)
        time.sleep(10)
        return f"node0 exited, and a new start ends with {s.procs[0].poll()}: {s.log(0).splitlines()[-1]}"


verdict(main)
