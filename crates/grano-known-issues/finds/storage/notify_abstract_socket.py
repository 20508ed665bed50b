"""Promise I8: the systemd unit is active once the node is ready. sd_notify(3) says that a NOTIFY_SOCKET which starts
with `@` names a socket in the abstract namespace.

Steps: listen on such a socket, start a node with NOTIFY_SOCKET=@NAME, and wait until /readyz succeeds.
Expected: READY=1. Got: nothing, so a `Type=notify` unit stays `activating` for ever (TimeoutStartSec=infinity).
CONTROL=1 uses a socket with a path.
"""

from rig import *
import socket


async def test(rig):
    name = str(rig.dir / "notify") if CONTROL else f"@storage-notify-{os.getpid()}"
    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(name.replace("@", "\0"))
    manager.settimeout(3)
    rig.init(1)
    rig.start(0, NOTIFY_SOCKET=name)
    assert rig.await_ready(0)
    try:
        while "READY=1" not in (heard := manager.recv(4096).decode()):
            pass
    except TimeoutError:
        say("the node is ready, and has not said so:\n" + rig.log(0, 3))
        return False
    say("heard", repr(heard))
    return True


main(test)
