"""Three nodes that keep each other's ledgers, made by `init`, run from one installed program."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

T0 = time.time()


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def program(name):
    return os.path.join(os.environ["PROGRAMS"], name)


def with_wheel():
    try:
        import grano
    except ImportError:
        os.execv(os.environ["GRANO_PYTHON"], [os.environ["GRANO_PYTHON"], *sys.argv])


class Trouble(Exception):
    pass


class Site:
    def __init__(self, first, nodes=3, extra=""):
        self.dir = tempfile.mkdtemp(prefix="usage-")
        self.n = nodes
        self.procs = {}
        self.exe = self.dir + "/app"
        self.install(first)
        args = [x for i in range(nodes) for x in ("-a", self.address(i))]
        self.run(None, "init", "site" if nodes > 1 else "site/node0", *args)
        for i in range(nodes):
            f = f"{self.dir}/site/node{i}/grano.toml"
            text = open(f).read()
            open(f, "w").write(extra + text)

    def address(self, i):
        return f"127.0.0.1:{7100 + 10 * i}"

    def install(self, path):
        shutil.copy(path, self.exe + ".new")
        os.rename(self.exe + ".new", self.exe)

    def run(self, node, *args, check=True, timeout=240, input=None):
        c = [] if node is None else ["-c", f"site/node{node}"]
        r = subprocess.run(
            [self.exe, *c, *map(str, args)],
            cwd=self.dir,
            capture_output=True,
            text=True,
            timeout=timeout,
            input=input,
        )
        if check and r.returncode:
            raise Trouble(f"{args}: exit {r.returncode}: {r.stdout}{r.stderr}")
        return r.stdout.strip() if check else r

    def show(self, node, *args, **k):
        t = time.time()
        r = self.run(node, *args, check=False, **k)
        say(
            f"$ node{node}:",
            *[str(a)[:40] for a in args],
            f"-> exit {r.returncode} in {time.time() - t:.1f}s\n" + (r.stdout + r.stderr).rstrip()[:2500],
        )
        return r

    def start(self, i):
        self.procs[i] = subprocess.Popen(
            [self.exe, "-c", f"site/node{i}", "node"],
            cwd=self.dir,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=open(f"{self.dir}/node{i}.log", "a"),
        )

    def http(self, i, path):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://127.0.0.1:{7091 + 10 * self.n + i if self.n > 1 else 7101}{path}", timeout=3
            ) as r:
                return True, r.read().decode()
        except urllib.error.HTTPError as e:
            return False, e.read().decode()
        except OSError as e:
            return False, str(e)

    def ready(self, nodes=None, within=90):
        end = time.time() + within
        for i in range(self.n) if nodes is None else nodes:
            while not (r := self.http(i, "/readyz"))[0]:
                if time.time() > end:
                    raise Trouble(f"node{i} is not ready: {r[1]}")
                time.sleep(0.2)

    def up(self):
        for i in range(self.n):
            self.start(i)
        self.ready()
        return self

    def stop(self, i, sig=signal.SIGTERM):
        p = self.procs.pop(i)
        p.send_signal(sig)
        return p.wait(120)

    def make(self, node, tenant, kind, name, *opts):
        self.run(node, "tenant", "add", tenant, check=False)
        self.run(node, "object", "create", tenant, kind, name)
        return self.mint(node, tenant, kind, name, *opts)

    def mint(self, node, tenant, kind, name, *opts):
        return next(
            w
            for w in self.run(node, "ticket", "mint", tenant, kind, name, *opts).split()
            if w.startswith("grano1")
        )

    def log(self, i):
        return open(f"{self.dir}/node{i}.log").read()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for p in self.procs.values():
            p.kill()
            p.wait()
        if os.environ.get("KEEP"):
            say("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def release(site, name):
    """Installs that release of usage_releases, in place of the old one."""
    open(site.exe + ".release", "w").write(name)


def call(site, ticket, *args):
    return site.run(None, "call", "--json", "-", *args, input=ticket, check=False)


def verdict(main):
    """main returns what went wrong, or nothing."""
    try:
        wrong = main()
    except Exception:
        import traceback

        traceback.print_exc()
        sys.exit(2)
    print("BUG: " + wrong if wrong else "The promise held.")
    sys.exit(1 if wrong else 0)


CONTROL = os.environ.get("CONTROL") == "1"
