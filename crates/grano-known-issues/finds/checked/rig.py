"""Three nodes on loopback, and their commands."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

CONTROL = bool(os.environ.get("CONTROL"))


class Trouble(Exception):
    pass


class Site:
    def __init__(self, program=None, count=3):
        self.program = program or os.environ["PROGRAMS"] + "/checked_node"
        self.folder, self.children, self.nodes = tempfile.mkdtemp(prefix="checked-"), [], {}
        self.addresses = [f"127.0.0.1:{7100 + 10 * n}" for n in range(count)]
        self.run(None, "init", f"{self.folder}/site", *[word for it in self.addresses for word in ("-a", it)])
        for n in range(count):
            path = f"{self.folder}/site/node{n}/grano.toml"
            text = open(path).read()
            open(path, "w").write(
                f'threads = 2\nmetrics = "127.0.0.1:{7101 + 10 * n}"\n'
                + "".join(it for it in text.splitlines(True) if not it.startswith("metrics"))
            )
            self.start(n)
        for n in range(count):
            self.await_ready(n)

    def start(self, n):
        log = open(f"{self.folder}/node{n}.log", "a")
        self.nodes[n] = subprocess.Popen(
            [self.program, "-c", f"{self.folder}/site/node{n}", "node"],
            stdout=log,
            stderr=log,
            stdin=subprocess.DEVNULL,
        )
        self.children.append(self.nodes[n])

    def log(self, n):
        return open(f"{self.folder}/node{n}.log").read()

    def await_ready(self, n, limit=60):
        end = time.time() + limit
        while time.time() < end:
            try:
                return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://127.0.0.1:{7101 + 10 * n}/readyz", timeout=2
                )
            except OSError:
                time.sleep(0.1)
        raise Trouble(f"node {n} is not ready")

    def begin(self, n, *words):
        """Starts a command at node `n`, or with only a ticket."""
        at = [] if n is None else ["-c", f"{self.folder}/site/node{n}"]
        child = subprocess.Popen(
            [self.program, "--json", *at, *map(str, words)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.children.append(child)
        return child

    def finish(self, child, may_fail=False):
        out, err = child.communicate(timeout=100)
        if child.returncode and may_fail:
            return err.strip()
        if child.returncode:
            raise Trouble(f"{child.args[1:6]}: {err}")
        return json.loads(out)

    def run(self, n, *words, may_fail=False):
        return self.finish(self.begin(n, *words), may_fail)

    def mint(self, n, tenant, kind, name, *options):
        return self.run(n, "ticket", "mint", tenant, kind, name, *options)

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        if os.environ.get("KEEP"):
            print("kept", self.folder)
        else:
            shutil.rmtree(self.folder)


def main(story, **options):
    """`story` returns whether the promise held."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    site = Site.__new__(Site)
    try:
        site.__init__(**options)
        code = 0 if story(site) else 1
    except Exception as trouble:
        print("trouble:", repr(trouble))
        code = 2
    finally:
        if hasattr(site, "children"):
            site.close()
    print(["the promise held", "BUG", "no verdict"][code])
    sys.exit(code)
