"""Nodes of the `grano` command, as processes. The harness supplies the folder and the network, and cleans up."""

import itertools
import json
import os
import re
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

GRANO, PROBE = os.environ["GRANO"], os.environ["PROBE"]
CONTROL = os.environ.get("CONTROL") == "1"
PORTS = itertools.count(20000, 3)


def bug(text):
    """Ends the script, whose bug has shown."""
    print("BUG:", " ".join(text.split()), flush=True)
    os._exit(1)


def soon(test, seconds=40):
    """Whether `test` comes true in time."""
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


def run(*words, env=None, **options):
    """Runs a program. `.said` of the result is all that it printed."""
    words, env = map(str, words), {**os.environ, **(env or {})}
    done = subprocess.run(list(words), capture_output=True, text=True, env=env, **options)
    done.said = (done.stdout + done.stderr).strip()
    return done


def must(done):
    assert done.returncode == 0, f"{done.args} exited with {done.returncode}: {done.said}"
    return done.stdout.strip()


def shell(command):
    return must(run("sh", "-ec", command))


def grano(*words, **options):
    return run(GRANO, *words, **options)


def call(ticket, *words):
    return grano("call", ticket, *words)


class Node:
    """A node's folder. It listens on `port`, serves metrics on the next, and OCapN on the one after that."""

    def __init__(self, name, program=GRANO, ocapn=False, host="127.0.0.1", **settings):
        self.name, self.program, self.port, self.process = name, program, next(PORTS), None
        self.folder, self.ocapn_port, self.prefix = Path(name).absolute(), self.port + 2, []
        must(grano("init", self.folder, "-a", f"{host}:{self.port}"))
        self.set(listen=f"{host}:{self.port}", threads=2, **settings)
        if ocapn:
            self.set(ocapn__listen=f"127.0.0.1:{self.ocapn_port}")
        self.id = self.ok("id")
        self.key = self.id.split("@")[0]

    def set(self, **settings):
        """Edits grano.toml. `a__b` stands for `a.b`, and a list of nodes for their ids."""
        text = (self.folder / "grano.toml").read_text()
        for key, value in settings.items():
            key, value = key.replace("__", "."), json.dumps(value, default=lambda node: node.id)
            text = re.sub(rf"(?ms)^{key} = (\[.*?\]|[^\n]*)\n", "", text) + f"{key} = {value}\n"
        (self.folder / "grano.toml").write_text(text)

    def run(self, *words, **options):
        return run(self.program, "-c", self.folder, *words, **options)

    def ok(self, *words, **options):
        return must(self.run(*words, **options))

    def start(self):
        with open(f"{self.folder}.log", "a") as log:
            command = [*self.prefix, self.program, "-c", self.folder, "node"]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        return self

    def send(self, number):
        self.process.send_signal(number)

    def stop(self, how=signal.SIGINT):
        self.send(how)
        self.process.wait()

    def kill(self):
        self.stop(signal.SIGKILL)

    def readyz(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.port + 1}/readyz", timeout=5) as reply:
                return reply.status, reply.read().decode().strip()
        except urllib.error.HTTPError as reply:
            return reply.code, reply.read().decode().strip()
        except OSError:
            return 0, "no answer"

    def is_ready(self):
        return self.readyz()[0] == 200

    def wait_ready(self):
        assert soon(self.is_ready, 60), f"{self.name} is not ready: {self.readyz()}"
        return self

    def make(self, kind, name, tenant="carol"):
        """Makes a saved object, and returns a ticket for it."""
        self.ok("tenant", "add", tenant)
        self.ok("object", "create", tenant, kind, name)
        return self.mint(kind, name, tenant=tenant)

    def mint(self, kind, name, *options, tenant="carol"):
        self.ok("tenant", "add", tenant)
        return self.ok("ticket", "mint", tenant, kind, name, *options)

    def log(self):
        return Path(f"{self.folder}.log").read_text()

    def mebibytes(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) >> 10


def lone(**options):
    """A ready node with no keepers."""
    return Node("node", **options).start().wait_ready()


def ring(count=3, start=True, **options):
    """Nodes that are each kept by the next two, as `grano init` lays them out."""
    nodes = [Node(f"node{index}", **options) for index in range(count)]
    for index, node in enumerate(nodes):
        node.set(keepers=[nodes[(index + step) % count] for step in (1, 2)])
        node.set(keeps_for=[nodes[(index - step) % count] for step in (1, 2)])
    if start:
        start_all(nodes)
    return nodes


def start_all(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_ready()
