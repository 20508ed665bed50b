"""C26: in `fleet restart`, "each node checks that the new program accepts its files" before it stops (docs/fleet.md).

The operator adds the `[ocapn]` table of docs/ocapn.md to one node, whose certificate has yet to be copied there, and
restarts the fleet. A certificate that has been moved away since the node's start does the same, as does a missing
`allow_plaintext`.

Expected: the node refuses, and goes on running, as it does for any other wrong file.
Got: `grano node --check` passes. The node stops, and exits with 78, after which the systemd unit leaves it down.
CONTROL=1 spoils its fleet file instead.
"""

from rig import *


def test():
    first, second, _ = fleet(3)
    with open(second.path("fleet.toml" if CONTROL else "grano.toml"), "a") as file:
        file.write(
            '[ocapn]\nlisten = "127.0.0.1:7500"\ntls_certificate = "fullchain.pem"\ntls_key = "privkey.pem"\n'
        )
    check = second.run("node", "--check")
    done = first.run("fleet", "restart", "--patience", "10s")
    if done.returncode == 0:
        raise Trouble("the restart succeeded")
    if second.process.poll() is None:
        return []
    return [
        f"`node --check` exited with {check.returncode}, and the restart ended the node with {second.process.poll()}",
        second.log().splitlines()[-2],
    ]


main(test)
