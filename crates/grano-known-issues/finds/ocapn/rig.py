"""What the scripts here share: a small cluster on loopback, in a temporary folder. Run them in a network namespace."""
import http.server, json, os, re, shutil, signal, ssl, subprocess, sys, tempfile, threading, time, traceback, urllib.request
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
URL = "wss://127.0.0.1:8443/grano"
os.environ["PATH"] += ":/usr/sbin:/sbin"


def app():
    return os.path.join(os.environ["CARGO_TARGET_DIR"], "release/ocapn_app")


def until(check, seconds, pause=0.2):
    end = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def told(done):
    """The JSON that a program printed last."""
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


class Rig:
    def __init__(self):
        self.dir, self.children, self.nodes = Path(tempfile.mkdtemp(prefix="ocapn-")), [], {}
        self.groups, self.events, self.began = [], [], time.monotonic()

    def say(self, *words):
        print(f"{time.monotonic() - self.began:6.1f}", *words, flush=True)

    def up(self, count, command=None, settings="", url=None, top=""):
        self.command = os.path.abspath(command or shutil.which(os.environ["GRANO"]))
        self.addresses = [f"10.0.0.{node + 1}:7100" for node in range(count)]
        for node in range(count):
            subprocess.run(["ip", "address", "replace", f"10.0.0.{node + 1}", "dev", "lo"], check=True)
        self.run("init", "site" if count > 1 else "site/node0", *[word for it in self.addresses for word in ("-a", it)])
        for node in range(count):
            path = self.dir / f"site/node{node}/grano.toml"
            text = re.sub(r"(?m)^metrics.*$", f'metrics = "127.0.1.{node + 1}:7200"', path.read_text())
            text = re.sub(r"(?m)^listen.*$", f'listen = "{self.addresses[node]}"', text)
            if url:
                text = re.sub(r'(?m)^(advertise = \[.*)\]', rf'\1, "{url}"]', text)
            path.write_text(top + "\n" + text + settings.format(node=node))
            self.start(node)
        for node in range(count):
            self.ready(node)

    def ticket(self, name):
        return (self.dir / f"{name}.ticket").read_text().strip()

    def spawn(self, words, **options):
        self.children.append(subprocess.Popen(words, cwd=self.dir, **options))
        return self.children[-1]

    def start(self, node):
        log = open(self.dir / f"node{node}.log", "a")
        self.nodes[node] = self.spawn([self.command, "-c", f"site/node{node}", "node"], stdout=log, stderr=log, group=60000 + node)

    def is_ready(self, node):
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.1.{node + 1}:7200/readyz", timeout=2).status == 200
        except OSError:
            return False

    def metrics(self, node):
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.1.{node + 1}:7200/metrics", timeout=5).read().decode()

    def ready(self, node):
        assert until(lambda: self.is_ready(node), 90), f"node {node} did not become ready"

    def stop(self, node, how=signal.SIGTERM):
        self.nodes[node].send_signal(how)
        self.nodes[node].wait(100)

    def run(self, *words, check=True, timeout=120):
        done = subprocess.run([self.command, *map(str, words)], cwd=self.dir, capture_output=True, text=True, timeout=timeout)
        assert not check or done.returncode == 0, f"{words}: {done.returncode} {done.stderr}"
        return done

    def admin(self, node, *words, **options):
        return self.run("-c", f"site/node{node}", *words, **options)

    def make(self, node, tenant, kind, name, *options):
        """Makes an object, and NAME.ticket."""
        self.admin(node, "tenant", "add", tenant, check=False)
        self.admin(node, "object", "create", tenant, kind, name)
        self.admin(node, "ticket", "mint", tenant, kind, name, "--out", f"{name}.ticket", *options)

    def call(self, name, method, *values):
        words = [it if isinstance(it, str) else json.dumps(it) for it in values]
        return json.loads(self.run("--json", "call", f"{name}.ticket", method, *words).stdout)

    def install_js(self):
        package = next(Path(os.environ["GRANO_CLIENTS"]).resolve().glob("*.tgz"))
        (self.dir / "node_modules/grano").mkdir(parents=True)
        subprocess.run(["tar", "xzf", package, "--strip-components=1"], cwd=self.dir / "node_modules/grano", check=True)

    def program(self, language, source, name="program"):
        """The words that run it."""
        file = f"{name}.mjs" if language == "js" else f"{name}.py"
        (self.dir / file).write_text(source)
        if language == "js" and not (self.dir / "node_modules").exists():
            self.install_js()
        return ["node", file] if language == "js" else [os.environ["GRANO_PYTHON"], file]

    def js(self, source, *words, timeout=60):
        return subprocess.run([*self.program("js", source), *words], cwd=self.dir, capture_output=True, text=True, timeout=timeout)

    def py(self, source, *words, timeout=60):
        return subprocess.run([*self.program("py", source), *words], cwd=self.dir, capture_output=True, text=True, timeout=timeout)

    def certify(self):
        if not (self.dir / "cert.pem").exists():
            words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key.pem -out cert.pem"
            subprocess.run(words.split(), cwd=self.dir, check=True, capture_output=True)

    def nginx(self):
        """The manual's configuration, at URL."""
        self.certify()
        servers = "".join(f"server {it};" for it in self.addresses)
        temps = "".join(f"{it}_temp_path {self.dir}/nginx-{it};" for it in "client_body proxy fastcgi uwsgi scgi".split())
        (self.dir / "nginx.conf").write_text(f"""daemon off; user root; pid {self.dir}/nginx.pid;
            worker_processes 4; events {{ worker_connections 4000; }}
            http {{ access_log {self.dir}/access.log; {temps}
              upstream grano {{ {servers} }}
              server {{ listen 8443 ssl backlog=4096; ssl_certificate {self.dir}/cert.pem; ssl_certificate_key {self.dir}/key.pem; proxy_http_version 1.1;
                proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection "upgrade";
                location = /grano {{ proxy_pass http://grano; }} }} }}""")
        self.proxy = self.spawn(["nginx", "-c", self.dir / "nginx.conf", "-e", self.dir / "nginx.log"], start_new_session=True)
        self.groups.append(self.proxy.pid)

    def serve_pages(self, script):
        """Serves `script` as a page's module. What it gives to `tell` lands in `events`."""
        if not (self.dir / "node_modules").exists():
            self.install_js()
        (self.dir / "page.mjs").write_text(script)
        (self.dir / "index.html").write_text("""<script type="importmap">{"imports": {"grano": "/node_modules/grano/dist/browser.js"}}</script>
            <script>const who = location.hash.slice(1);
            globalThis.tell = (it) => fetch('/tell', {method: 'POST', body: JSON.stringify({who, ...it})});
            globalThis.file = async (name) => (await fetch('/' + name, {cache: 'no-store'})).text();
            onerror = (error) => tell({crash: String(error)}); onunhandledrejection = ({reason}) => tell({crash: String(reason?.stack ?? reason)});
            </script><script type="module" src="/page.mjs"></script>""")
        rig = self

        class Handler(http.server.SimpleHTTPRequestHandler):
            extensions_map = {".wasm": "application/wasm", ".js": "text/javascript", ".mjs": "text/javascript", ".html": "text/html"}

            def __init__(self, *values):
                super().__init__(*values, directory=rig.dir)

            def do_POST(self):
                rig.events.append({"at": round(time.monotonic() - rig.began, 1), **json.loads(self.rfile.read(int(self.headers["Content-Length"])))})
                self.send_response(204)
                self.end_headers()

            def log_message(self, *_):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 256
        http.server.ThreadingHTTPServer.handle_error = lambda *_: None
        plain, secure = (http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler) for port in (8000, 8001))
        self.certify()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.dir / "cert.pem", self.dir / "key.pem")
        secure.socket = context.wrap_socket(secure.socket, server_side=True, do_handshake_on_connect=False)
        for server in plain, secure:
            threading.Thread(target=server.serve_forever, daemon=True).start()

    def browser(self, who):
        flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync --no-sandbox --no-proxy-server --ignore-certificate-errors"
        words = ["chromium", *flags.split(), f"--user-data-dir={self.dir}/browser-{who}", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", f"https://127.0.0.1:8001/#{who}"]
        child = self.spawn(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        self.groups.append(child.pid)
        return child

    def close(self):
        for group in self.groups:
            try:
                os.killpg(group, signal.SIGKILL)
            except ProcessLookupError:
                pass
        # A clean stop lets a node take its bytes out of /dev/shm.
        for child in self.children:
            child.send_signal(signal.SIGCONT)
            child.send_signal(signal.SIGINT)
        for child in self.children:
            try:
                child.wait(5)
            except subprocess.TimeoutExpired:
                child.kill()
                child.wait()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def main(test):
    """`test(rig)` returns whether the promise held."""
    rig = Rig()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = 0 if test(rig) else 1
        print("HELD" if code == 0 else "BUG")
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        rig.close()
    sys.exit(code)
