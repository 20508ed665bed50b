"""Nodes of the `grano` command, as processes."""

import itertools
import json
import re
import signal
import subprocess
import tomllib
import urllib.error
import urllib.request
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from .commands import GRANO, Done, grano, must, run, soon

PORTS = itertools.count(20000, 20)


def new_address(host: str = "127.0.0.1") -> str:
    return f"{host}:{next(PORTS)}"


class Node:
    """The node of a folder that has a key and a configuration."""

    process: subprocess.Popen[bytes]

    def __init__(self, folder: str, program: str = GRANO) -> None:
        self.folder, self.program = Path(folder).absolute(), program
        self.prefix: list[str] = []
        self.set(threads=2)
        self.id = self.ok("id")
        self.key, self.port = self.id.split("@")[0], int(self.id.split(":")[-1])
        self.ocapn_port = self.port + 10

    @classmethod
    def init(cls, folder: str, program: str = GRANO, host: str = "127.0.0.1") -> Self:
        address = new_address(host)
        must(grano("init", folder, "-a", address))
        node = cls(folder, program)
        node.set(listen=address)
        return node

    def set(self, **settings: object) -> None:
        """Edits grano.toml. `a__b` stands for `a.b`, a list of nodes for their ids, and `None` for no entry."""
        text = self.text("grano.toml")
        for name, value in settings.items():
            key = name.replace("__", ".")
            text = re.sub(rf"(?ms)^{key} = (\[.*?\]|[^\n]*)\n", "", text)
            if value is not None:
                text += f"{key} = {json.dumps(value, default=lambda node: node.id)}\n"
        (self.folder / "grano.toml").write_text(text)

    def text(self, file: str) -> str:
        return (self.folder / file).read_text()

    def run(self, *words: object) -> Done:
        return run(self.program, "-c", self.folder, *words)

    def ok(self, *words: object) -> str:
        return must(self.run(*words))

    def start(self) -> Self:
        with open(f"{self.folder}.log", "a") as log:
            command = [*self.prefix, self.program, "-c", str(self.folder), "node"]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        return self

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        self.process.send_signal(how)
        self.process.wait()

    def kill(self) -> None:
        self.stop(signal.SIGKILL)

    def readyz(self) -> tuple[int, str]:
        metrics = tomllib.loads(self.text("grano.toml"))["metrics"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{metrics}/readyz", timeout=5) as reply:
                return reply.status, reply.read().decode().strip()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode().strip()
        except OSError:
            return 0, "no answer"

    def is_ready(self) -> bool:
        return self.readyz()[0] == 200

    def wait_ready(self) -> Self:
        assert soon(self.is_ready, 60), f"{self.folder.name} is not ready: {self.readyz()}"
        return self

    def tenants(self) -> list[str]:
        """The names of those that it serves. There are none if it cannot say."""
        done = self.run("--json", "tenant", "list")
        return [] if done.returncode else [row["name"] for row in json.loads(done.stdout)]

    def make(self, kind: str, name: str, tenant: str = "carol") -> str:
        """Makes a saved object, and returns a ticket for it."""
        self.ok("tenant", "add", tenant)
        self.ok("object", "create", tenant, kind, name)
        return self.mint(kind, name, tenant)

    def mint(self, kind: str, name: str, tenant: str = "carol") -> str:
        self.ok("tenant", "add", tenant)
        return self.ok("ticket", "mint", tenant, kind, name)

    def log(self) -> str:
        return Path(f"{self.folder}.log").read_text()


def lone(program: str = GRANO, ocapn: bool = False) -> Node:
    """A ready node with no keepers."""
    node = Node.init("node", program)
    if ocapn:
        node.set(ocapn__listen=f"127.0.0.1:{node.ocapn_port}")
    return node.start().wait_ready()


def fleet(count: int = 3, program: str = GRANO, start: bool = True) -> list[Node]:
    """The nodes of one `grano init`. Each is kept by the next two."""
    must(grano("init", "site", *[f"-a{new_address()}" for _ in range(count)]))
    nodes = [Node(f"site/node{index}", program) for index in range(count)]
    if start:
        start_all(nodes)
    return nodes


def start_all(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_ready()
