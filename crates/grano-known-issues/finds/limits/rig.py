"""What the scripts here share."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

children = []
GRANO = os.environ.get("GRANO")


def program(name):
    return os.path.join(os.environ["PROGRAMS"], name)


def start(*command, cap_mb=3000, env=None, **options):
    """Starts a process whose memory is capped."""
    if env is None:
        env = {}
    limit = ["prlimit", f"--data={cap_mb << 20}", "--core=0"]
    children.append(subprocess.Popen([*limit, *command], text=True, env={**os.environ, **env}, **options))
    return children[-1]


def megabytes(child):
    return (
        int(next(it for it in open(f"/proc/{child.pid}/status") if it.startswith("RssAnon")).split()[1]) >> 10
    )


class Site:
    """Nodes from `grano init`."""

    def __init__(self, count, command=GRANO, config="", cap_mb=3000, prepare=lambda site: None):
        self.command, self.cap_mb = command, cap_mb
        addresses = [word for n in range(count) for word in ("-a", f"127.0.0.1:{7100 + 10 * n}")]
        subprocess.run([command, "init", "site", *addresses], check=True, capture_output=True)
        self.folders = [f"site/node{n}" for n in range(count)] if os.path.isdir("site/node0") else ["site"]
        for folder in self.folders:
            text = open(f"{folder}/grano.toml").read()
            open(f"{folder}/grano.toml", "w").write(f"{config}\n{text}")
        prepare(self)
        self.nodes = [None] * count
        for n in range(count):
            self.up(n)
        for n in range(count):
            assert self.becomes_ready(n, 30)

    def use_small_disk(self):
        """Puts the first node on a disk of 2 GiB. The script needs a mount namespace of its own."""
        os.rename(self.folders[0], "first")
        os.mkdir(self.folders[0])
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=2g,mode=0700", "small", self.folders[0]], check=True
        )
        shutil.copytree("first", self.folders[0], dirs_exist_ok=True)

    def disk(self, n):
        return int(
            subprocess.run(["du", "-sm", self.folders[n]], capture_output=True, text=True).stdout.split()[0]
        )

    def up(self, n):
        log = open(f"log{n}", "a")
        self.nodes[n] = start(
            self.command, "-c", self.folders[n], "node", cap_mb=self.cap_mb, stdout=log, stderr=log
        )

    def get(self, n, path):
        address = re.search(r'^metrics = "(.*)"', open(f"{self.folders[n]}/grano.toml").read(), re.M)[1]
        return urllib.request.urlopen(f"http://{address}/{path}", timeout=5).read().decode()

    def metric(self, n, name):
        return float(re.search(rf"^{name} (.*)", self.get(n, "metrics"), re.M)[1])

    def becomes_ready(self, n, seconds):
        end = time.time() + seconds
        while time.time() < end:
            try:
                return self.get(n, "readyz") is not None
            except OSError:
                time.sleep(0.2)
        return False

    def run(self, n, *words, check=True):
        done = subprocess.run(
            [self.command, "-c", self.folders[n], *words], capture_output=True, text=True, timeout=100
        )
        assert not check or done.returncode == 0, done.stderr
        return done


def main(has_held):
    code = 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="limits-") as folder:
        os.chdir(folder)
        try:
            code = 0 if has_held(os.environ.get("CONTROL") == "1") else 1
        except Exception:
            traceback.print_exc()
        finally:
            for child in children:
                child.kill()
                child.wait()
            os.chdir("/")
    print({0: "HELD", 1: "BUG", 2: "TROUBLE"}[code])
    sys.exit(code)
