"""What the scripts here share."""

import os
import signal
import subprocess
import sys
import tempfile
import threading
import traceback

children = []


def start(name, *arguments, **settings):
    program = os.path.join(os.environ["PROGRAMS"], name)
    env = {**os.environ, **{key: str(value) for key, value in settings.items()}}
    children.append(subprocess.Popen([program, *arguments], stdout=subprocess.PIPE, text=True, env=env))
    return children[-1]


def follow(child):
    """A list that always has the words of the child's latest line."""
    latest = ["0", "0"]

    def read():
        for line in child.stdout:
            latest[:] = line.split()

    threading.Thread(target=read, daemon=True).start()
    return latest


def megabytes(child):
    return (
        int(next(it for it in open(f"/proc/{child.pid}/status") if it.startswith("RssAnon")).split()[1]) >> 10
    )


def workers(child):
    tasks = f"/proc/{child.pid}/task"
    names = []
    for task in os.listdir(tasks):
        try:
            names.append(open(f"{tasks}/{task}/comm").read())
        except OSError:
            pass
    return sum("watchdog" in it for it in names)


def verdicts(clients, seconds):
    """Prints what the clients say, and returns whether the promise held for all of them."""
    for client in clients:
        print(client.communicate(timeout=seconds)[0], end="")
    assert all(it.returncode in (0, 1) for it in clients)
    return not any(it.returncode for it in clients)


def main(has_held):
    code = 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="threads-") as folder:
        os.environ["TMPDIR"] = folder
        try:
            code = 0 if has_held(os.environ.get("CONTROL") == "1") else 1
        except Exception:
            traceback.print_exc()
        finally:
            for child in children:
                child.kill()
                child.wait()
    print({0: "HELD", 1: "BUG", 2: "TROUBLE"}[code])
    sys.exit(code)
