"""A ring of nodes from `grano init`, on loopback, in a temporary folder."""
import asyncio, json, os, shutil, signal, subprocess, sys, tempfile, time, tomllib, traceback, urllib.request

CONTROL = os.environ.get("CONTROL") == "1"
children = []
NEAR = FAR = "127.0.0.1"


def program(name):
    return os.path.abspath(f"{os.environ['CARGO_TARGET_DIR']}/release/{name}")


def with_client():
    """Starts this script again under the Python that has the wheel."""
    try:
        import grano
    except ImportError:
        assert not os.environ.get("HAS_CLIENT"), "no grano package"
        os.environ["HAS_CLIENT"] = "1"
        os.execv(os.environ["GRANO_PYTHON"], [os.environ["GRANO_PYTHON"], "-u", *sys.argv])


def spawn(words, **options):
    children.append(subprocess.Popen(list(map(str, words)), **options))
    return children[-1]


def run(command, *words, timeout=150):
    return subprocess.run([command, *map(str, words)], capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=timeout)


def ok(command, *words):
    done = run(command, *words)
    assert done.returncode == 0, f"{words}: {done.returncode} {done.stderr}"
    return done.stdout.strip()


def until(seconds, holds, what):
    end = time.monotonic() + seconds
    while not (found := holds()):
        assert time.monotonic() < end, f"not within {seconds} s: {what}"
        time.sleep(.05)
    return found


def own_udp_ports():
    links = {os.readlink(it.path) for it in os.scandir("/proc/self/fd") if os.path.exists(it.path)}
    files = [it for it in ("/proc/net/udp", "/proc/net/udp6") if os.path.exists(it)]
    rows = [line.split() for file in files for line in list(open(file))[1:]]
    return ",".join(str(int(row[1].split(":")[1], 16)) for row in rows if f"socket:[{row[9]}]" in links)


def nft(commands):
    subprocess.run(["nft", commands], check=True, env={"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"})


def filter_input(*rules):
    """In this script's own network namespace."""
    nft("add table inet t; add chain inet t c { type filter hook input priority 0; }" + "".join(f"; add rule inet t c {it}" for it in rules))


class Node:
    def __init__(self, folder, port, command, **keys):
        self.folder, self.port, self.command, self.address = folder, port, command, f"{FAR}:{port}"
        self.configure(listen=f"{NEAR}:{port}", advertise=self.address, metrics=f"127.0.0.1:{port + 1}", **keys)
        self.key = self.ok("id").split("@")[0]

    def configure(self, **keys):
        file = f"{self.folder}/grano.toml"
        keys = tomllib.load(open(file, "rb")) | keys
        open(file, "w").writelines(f"{key} = {json.dumps(it)}\n" for key, it in keys.items() if it is not None)

    def run(self, *words): return run(self.command, "-c", self.folder, *words)
    def ok(self, *words): return ok(self.command, "-c", self.folder, *words)
    def json(self, *words): return json.loads(self.ok("--json", *words))
    def log(self): return open(f"{self.folder}.log").read()

    def make(self, tenant, kind, name, *more):
        self.run("tenant", "add", tenant)
        if kind != "desk": self.ok("object", "create", tenant, kind, name)
        return self.mint(tenant, kind, name, *more)

    def mint(self, tenant, kind, name, *more):
        return self.json("ticket", "mint", tenant, kind, name, *more)["ticket"]

    def up(self):
        log = open(f"{self.folder}.log", "a")
        self.process = spawn([self.command, "-c", self.folder, "node"], stdout=log, stderr=log)

    def down(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        return self.process.wait(100)

    def get(self, page):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://127.0.0.1:{self.port + 1}/{page}", timeout=2).read().decode()

    def trouble(self):
        try: self.get("readyz")
        except urllib.error.HTTPError as error: return error.read().decode().strip()
        except OSError as error: return str(error)

    def await_ready(self, seconds=60):
        try: until(seconds, lambda: not self.trouble(), "")
        except AssertionError: raise AssertionError(f"{self.folder} is not ready: {self.trouble()}") from None


def ring(count=3, command=None, **keys):
    command, ports = command or os.environ["GRANO"], [int(os.environ.get("PORT", 26100)) + 10 * n for n in range(count)]
    ok(command, "init", "site", *[word for port in ports for word in ("-a", f"{FAR}:{port}")])
    nodes = [Node(f"site/node{n}", port, command, **keys) for n, port in enumerate(ports)]
    for node in nodes: node.up()
    for node in nodes: node.await_ready()
    return nodes


def main(steps):
    """`steps` returns whether the promise held."""
    code, folder = 2, tempfile.mkdtemp(prefix="flow-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        os.environ["GRANO"] = os.path.abspath(os.environ["GRANO"])
        os.chdir(folder)
        held = steps()
        code = 0 if (asyncio.run(held) if asyncio.iscoroutine(held) else held) else 1
        print("the bug showed" if code else "the promise held")
    except Exception:
        traceback.print_exc()
    finally:
        # A clean stop lets a node take its bytes out of /dev/shm.
        for child in children: child.send_signal(signal.SIGCONT); child.send_signal(signal.SIGINT)
        for child in children:
            try: child.wait(4)
            except subprocess.TimeoutExpired: child.kill(); child.wait()
        if os.environ.get("KEEP"): print("kept", folder)
        else: shutil.rmtree(folder)
    sys.stdout.flush()
    os._exit(code)
