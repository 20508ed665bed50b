"""Runs three nodes for the packages' tests, prints their tickets as a line of JSON, and ends with its input.

With `--relays` it runs two more, each by itself, as relays.
With `--url URL` the three advertise that, and are at 10.0.0.1 to 10.0.0.3, which must be this machine's.
Each line of input is a fault for Carol's home, `kill`, `stop` or `move`, and is echoed once that is over.

`GRANO` names the program to run, which is grano-cli's example `desk`.
"""

import contextlib
import http.client
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

GRANO = os.environ["GRANO"]
# With a loopback address of its own, its ports are free whatever else runs.
HOST = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.{random.randint(1, 254)}"
PORTS = {"carol": 7390, "alice": 7392, "bob": 7394}
RELAY_PORTS = {"firstRelay": 7400, "secondRelay": 7402}
PROXY_PORT = 7443
URL = sys.argv[sys.argv.index("--url") + 1] if "--url" in sys.argv else None
ADDRESSES = [f"10.0.0.{n}:7100" for n in (1, 2, 3)] if URL else [f"{HOST}:{it}" for it in PORTS.values()]


def grano(*words: object) -> str:
    return subprocess.check_output([GRANO, *map(str, words)], stdin=subprocess.DEVNULL, text=True).strip()


def start(folder: Path, port: int, host: str = HOST) -> subprocess.Popen[bytes]:
    config = folder / "grano.toml"
    text = config.read_text().replace("127.0.0.1", host)
    text = text.replace("0.0.0.0:", f"{host}:")
    url = URL or f"wss://{HOST}:{PROXY_PORT}/{port}"
    config.write_text(text.replace("advertise = [", f'advertise = ["{url}", '))
    return run(folder)


def run(folder: Path) -> subprocess.Popen[bytes]:
    with (folder / "node.log").open("w") as log:
        return subprocess.Popen(
            [GRANO, "-c", folder, "node"], stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def await_ready(node: subprocess.Popen[bytes], folder: Path) -> None:
    address = tomllib.loads((folder / "grano.toml").read_text())["metrics"]
    deadline = time.monotonic() + 60
    while node.poll() is None and time.monotonic() < deadline:
        with (
            contextlib.suppress(OSError),
            contextlib.closing(http.client.HTTPConnection(address)) as metrics,
        ):
            metrics.request("GET", "/readyz")
            if metrics.getresponse().status == 200:
                return
        time.sleep(0.05)
    sys.exit(f"a node did not start:\n{(folder / 'node.log').read_text()}")


def mint(folder: Path, tenant: str, kind: str, *options: str) -> str:
    grano("-c", folder, "object", "create", tenant, kind, "it")
    return grano("-c", folder, "ticket", "mint", tenant, kind, "it", *options)


def main() -> None:
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        grano("init", root, *(f"-a{address}" for address in ADDRESSES))
        folders = {name: root / f"node{index}" for index, name in enumerate(PORTS)}
        nodes = {}
        for (name, port), address in zip(PORTS.items(), ADDRESSES, strict=True):
            nodes[name] = stack.enter_context(start(folders[name], port, address.partition(":")[0]))
            stack.callback(nodes[name].kill)
        site: dict[str, object] = {"host": HOST, "proxyPort": PROXY_PORT, "carolsPid": nodes["carol"].pid}
        for name, folder in folders.items():
            await_ready(nodes[name], folder)
            grano("-c", folder, "tenant", "add", name)
            site[name] = mint(folder, name, "desk", "--first-contact")
        site["carolsFolder"] = str(folders["carol"])
        site["plan"] = mint(folders["carol"], "carol", "document")
        site["bot"] = mint(folders["bob"], "bob", "bot", "--first-contact")
        for name, port in RELAY_PORTS.items() if "--relays" in sys.argv else ():
            folder = root / name
            grano("init", folder, f"-a{HOST}:{port}")
            relay = stack.enter_context(start(folder, port))
            stack.callback(relay.kill)
            await_ready(relay, folder)
            grano("-c", folder, "tenant", "add", "ops")
            site[name] = grano("-c", folder, "ticket", "mint", "ops", "relay", "default")
            site |= {f"{name}sPid": relay.pid, f"{name}sFolder": str(folder), f"{name}sPort": port}
        print(json.dumps(site), flush=True)
        names = list(PORTS)
        home = 0
        for fault in map(str.strip, sys.stdin):
            name = names[home]
            if fault == "move":
                home = (home + 1) % len(names)
                grano("-c", folders[name], "tenant", "move", "carol", ADDRESSES[home])
            else:
                nodes[name].send_signal({"kill": signal.SIGKILL, "stop": signal.SIGTERM}[fault])
                nodes[name].wait()
                nodes[name] = stack.enter_context(run(folders[name]))
                stack.callback(nodes[name].kill)
                await_ready(nodes[name], folders[name])
            print(fault, flush=True)


main()
