"""What the scripts here share: a small cluster on loopback, in a temporary folder and a mount namespace of its own.

Importing it starts the script again under $GRANO_PYTHON, so that `import grano` works.
"""

import asyncio
import copy
import json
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
from pathlib import Path

if "STORAGE_RIG" not in os.environ:
    os.environ.update(STORAGE_RIG="1", PYTHONDONTWRITEBYTECODE="1", PYTHONUNBUFFERED="1")
    os.execvp("unshare", ["unshare", "--mount", os.environ["GRANO_PYTHON"], *sys.argv])
import grano

CONTROL = os.environ.get("CONTROL") == "1"
MB = 1 << 20
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words)


def app():
    """The command with the `desk` type."""
    return os.path.abspath(os.environ["PROGRAMS"] + "/storage_node")


def sh(line):
    subprocess.run(line, shell=True, check=True)


def until(check, seconds, pause=0.2):
    end = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < end:
        time.sleep(pause)
    return result


async def overwrite(share, mib, rate, size=MB):
    """Puts one file again and again, at `rate` MiB a second."""
    began = time.monotonic()
    for count in range(1, mib * MB // size + 1):
        await share.put("report", os.urandom(size))
        await asyncio.sleep(began + count * size / MB / rate - time.monotonic())


def millis():
    return int(time.time() * 1000)


class Rig:
    first_port = 7100

    def __init__(self):
        self.dir, self.children, self.nodes, self.mounts = (
            Path(tempfile.mkdtemp(prefix="storage-")),
            [],
            {},
            [],
        )
        sh("mount -t tmpfs -o size=16m tmpfs /dev/shm")

    def init(self, count, command=None, config=""):
        self.command, self.count = os.path.abspath(command or shutil.which(os.environ["GRANO"])), count
        addresses = [word for node in range(count) for word in ("-a", f"127.0.0.1:{self.port(node)}")]
        self.run("init", "site" if count > 1 else "site/node0", *addresses)
        for node in range(count):
            path = self.dir / f"site/node{node}/grano.toml"
            text = re.sub(r"(?m)^metrics.*$", "", path.read_text())
            path.write_text(f'metrics = "127.0.0.1:{self.port(node) + 1}"\n{config}\n{text}')

    def up(self, count, command=None, config="", disks=None):
        """`disks` gives nodes a small disk of their own, as {node: MiB}."""
        self.init(count, command, config)
        for node, size in (disks or {}).items():
            self.disk(node, size)
        for node in range(count):
            self.start(node)
        for node in range(count):
            assert self.await_ready(node), f"node {node} did not start: {self.log(node)}"

    def beside(self):
        """A second site, with ports and a folder of its own."""
        other = copy.copy(self)
        other.dir, other.nodes, other.first_port = self.dir / "beside", {}, 7300
        other.dir.mkdir()
        return other

    def port(self, node):
        return self.first_port + 10 * node

    def data(self, node):
        return self.dir / f"site/node{node}/data"

    def disk(self, node, size, more=""):
        """Mounts it, or changes its size."""
        is_new = self.data(node) not in self.mounts
        self.data(node).mkdir(exist_ok=True)
        sh(
            f"mount -t tmpfs -o {'mode=700' if is_new else 'remount'},size={size}m{more} tmpfs {self.data(node)}"
        )
        self.mounts += [self.data(node)] * is_new

    def used(self, node):
        """The MiB that its data takes."""
        return int(
            subprocess.run(["du", "-sm", self.data(node)], capture_output=True, text=True).stdout.split()[0]
        )

    def memory(self, node):
        lines = (
            Path(f"/proc/{self.nodes[node].pid}/status").read_text().splitlines() if self.is_up(node) else []
        )
        return next((int(it.split()[1]) // 1024 for it in lines if it.startswith("VmRSS")), 0)

    def narrow(self, node, mbit):
        """Caps what is sent to that node."""
        sh("ip link set lo mtu 9000 && tc qdisc add dev lo root handle 1: htb default 0")
        sh(f"tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit burst 64k cburst 64k quantum 9000")
        sh("tc qdisc add dev lo parent 1:1 bfifo limit 400k")
        sh(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {self.port(node)} 0xffff flowid 1:1"
        )

    def widen(self):
        sh("tc qdisc del dev lo root")

    def cut(self, node):
        """It could still dial out by TCP, so that stops for all. The others go on over UDP."""
        port = self.port(node)
        sh(
            f"nft 'add table inet cut{node}; add chain inet cut{node} in {{ type filter hook input priority 0; }}; "
            f"add rule inet cut{node} in th dport {port} drop; add rule inet cut{node} in th sport {port} drop; "
            f"add rule inet cut{node} in tcp dport {{ {', '.join(str(self.port(it)) for it in range(self.count))} }} drop'"
        )

    def heal(self, node):
        sh(f"nft delete table inet cut{node}")

    def spawn(self, words, **options):
        self.children.append(subprocess.Popen(list(map(str, words)), cwd=self.dir, **options))
        return self.children[-1]

    def start(self, node, before=(), **env):
        log = open(self.dir / f"node{node}.log", "a")
        words = [*before, self.command, "-c", f"site/node{node}", "node"]
        self.nodes[node] = self.spawn(words, stdout=log, stderr=log, env={**os.environ, **env})

    def is_up(self, node):
        return self.nodes[node].poll() is None

    def log(self, node, lines=8):
        return "\n".join(it[:400] for it in (self.dir / f"node{node}.log").read_text().splitlines()[-lines:])

    def readyz(self, node):
        """`None` if it is ready, or else why not."""
        try:
            urllib.request.urlopen(f"http://127.0.0.1:{self.port(node) + 1}/readyz", timeout=3)
        except urllib.error.HTTPError as error:
            return error.read().decode().strip()
        except OSError as error:
            return str(error)

    def await_ready(self, node, seconds=60):
        return until(lambda: self.readyz(node) is None, seconds)

    def stop(self, node, how=signal.SIGTERM):
        self.nodes[node].send_signal(how)
        self.nodes[node].wait(100)

    def run(self, *words, check=True, timeout=200):
        done = subprocess.run(
            [self.command, *map(str, words)], cwd=self.dir, capture_output=True, text=True, timeout=timeout
        )
        assert not check or done.returncode == 0, f"{words}: {done.returncode} {done.stderr}"
        return done

    def admin(self, node, *words, **options):
        return self.run("-c", f"site/node{node}", *words, **options)

    def status(self, node):
        return json.loads(self.admin(node, "status", "--json").stdout)

    def make(self, node, *lines):
        """Makes each TENANT/KIND/NAME, and returns their tickets."""
        (self.dir / "list").write_text("\n".join(lines) + "\n")
        (self.dir / "tickets").unlink(missing_ok=True)
        self.admin(node, "tenant", "import", "list", "--out", "tickets")
        found = dict(it.split("\t") for it in (self.dir / "tickets").read_text().splitlines())
        return [found[it] for it in lines]

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        if os.environ.get("KEEP"):
            shutil.copytree(
                self.dir, os.environ["KEEP"], ignore=shutil.ignore_patterns("site"), dirs_exist_ok=True
            )
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(self.dir, ignore_errors=True)


def main(test):
    """`async test(rig)` returns whether the promise held."""
    rig = Rig()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        code = 0 if asyncio.run(test(rig)) else 1
        print("HELD" if code == 0 else "BUG")
    except Exception:
        traceback.print_exc()
    finally:
        rig.close()
        sys.stdout.flush()
        os._exit(code)
