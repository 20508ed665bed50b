"""Chromium, driven over its debugging pipe, and haproxy in front of the nodes and of the page's files."""
import json, os, subprocess
from typing import Any
from rig import Rig, until

FLAGS = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync --no-sandbox --no-proxy-server --ignore-certificate-errors --remote-debugging-pipe"


def haproxy(rig: Rig, alpn: str = "h2,http/1.1", balance: str = "roundrobin") -> "subprocess.Popen[bytes]":
    """Its `alpn` is the default from haproxy 2.8 on."""
    rig.certify()
    (rig.dir / "both.pem").write_text((rig.dir / "cert.pem").read_text() + (rig.dir / "key.pem").read_text())
    servers = "".join(f"  server n{n} {it} check\n" for n, it in enumerate(rig.addresses))
    (rig.dir / "haproxy.cfg").write_text(f"""global
  maxconn 400
defaults
  mode http
  log stdout format raw local0
  option httplog
  option logasap
  option redispatch
  timeout connect 5s
  timeout client 50s
  timeout server 50s
  timeout tunnel 1h
frontend site
  bind 127.0.0.1:8443 ssl crt {rig.dir}/both.pem alpn {alpn}
  use_backend grano if {{ path /grano }}
  default_backend files
backend files
  server files 127.0.0.1:8000
backend grano
  balance {balance}
{servers}""")
    return rig.spawn(["haproxy", "-db", "-f", "haproxy.cfg"], stdout=open(rig.dir / "haproxy.log", "a"), stderr=subprocess.STDOUT)


class Browser:
    def __init__(self, rig: Rig, *flags: str) -> None:
        (their_in, self.out), (own_in, their_out), self.id = os.pipe(), os.pipe(), 0
        words = ["chromium", *FLAGS.split(), *flags, f"--user-data-dir={rig.dir}/browser-{len(rig.children)}", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "about:blank"]
        wiring = f'exec "$@" 3</dev/fd/{their_in} 4>/dev/fd/{their_out}'
        child = rig.spawn(["bash", "-c", wiring, "-", *words], pass_fds=(their_in, their_out), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True, env={**os.environ, "TMPDIR": "/tmp"})
        rig.groups.append(child.pid)
        os.close(their_in), os.close(their_out)
        self.input, self.buffer = own_in, b""

    def ask(self, method: str, session: str | None = None, **params: Any) -> Any:
        self.id += 1
        os.write(self.out, json.dumps({"id": self.id, "method": method, "params": params, **({"sessionId": session} if session else {})}).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                self.buffer += (data := os.read(self.input, 1 << 16))
                assert data, "Chromium has ended"
            text, self.buffer = self.buffer.split(b"\0", 1)
            if (message := json.loads(text)).get("id") == self.id:
                assert "error" not in message, message
                return message["result"]

    def tab(self, url: str, is_hidden: bool = False) -> str:
        """A tab of a new user, who has connections of her own."""
        context = self.ask("Target.createBrowserContext")
        target = self.ask("Target.createTarget", url=url, **context)
        session = self.ask("Target.attachToTarget", flatten=True, **target)["sessionId"]
        assert until(lambda: self.run(session, "globalThis.isUp"), 30), "the page did not start"
        if is_hidden:
            self.ask("Target.createTarget", url="about:blank", **context)
        return session

    def run(self, session: str, code: str) -> Any:
        reply = self.ask("Runtime.evaluate", session, expression=code, awaitPromise=True, returnByValue=True)
        assert "exceptionDetails" not in reply, reply
        return reply["result"].get("value")
