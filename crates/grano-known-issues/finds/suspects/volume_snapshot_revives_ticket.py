"""1.901. CHANGELOG: a library node's witness is there "so that a rollback of the folder revives no ticket ... In a container,
mount the folder's parent, or name a lasting place".

A library node runs with its folder's parent as its volume, and a new /dev/shm at each start, as in a container.
It mints a ticket, the volume is copied, and it revokes the ticket. The volume is then rolled back to the copy.

Expected: the ticket is refused, or the node refuses to start.
Got: the ticket works.
CONTROL=1 rolls back only the folder, as if the witness were in another volume.
"""

from rig import *


def contained(*words):
    return [
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount -t tmpfs none /dev/shm && exec "$@"',
        "sh",
        program("suspects_library"),
        "volume/data",
        *words,
    ]


def test():
    os.mkdir("volume", 0o700)
    ticket = ok(*contained("mint"))
    # A disk's snapshot keeps each file's identity and time of birth, as these links do. A copy by files is noticed.
    ok("cp", "-al", "volume", "identities"), ok("cp", "-a", "volume", "contents")
    ok(*contained("revoke", ticket))
    part = "/data" if CONTROL else ""
    ok("find", "volume" + part, "-type", "f", "-delete")
    ok("cp", "-alT", "identities" + part, "volume" + part)
    for file in ok("find", "volume" + part, "-type", "f").splitlines():
        shutil.copy2(file.replace("volume", "contents", 1), file)
    node = spawn(contained("serve"))
    time.sleep(3)
    done = run(os.environ["GRANO"], "call", ticket, "read", "--timeout", "20s")
    assert done.returncode in (0, 77) or node.poll() is not None, done.stderr
    print(
        "the revoked ticket gives:",
        done.returncode,
        (done.stdout + done.stderr).strip(),
        "; the node runs:",
        node.poll() is None,
    )
    return done.returncode != 0


main(test)
