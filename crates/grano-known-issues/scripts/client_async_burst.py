"""Short steps of a page's method break no reference, also if each comes after a sleep."""

import json
import os
import queue
import subprocess
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig import CONTROL, PROBE, bug, lone

PAGE = """<script type="module">
import * as grano from './node_modules/grano/dist/browser.js';
const [ticket, sleeps] = %s;
const me = await grano.connect(), board = await me.open(ticket);
let left = 60, finish;
const finished = new Promise((resolve) => { finish = resolve; });
await board.subscribe(me.host({
  async note(_text) {
    await (sleeps && new Promise((wake) => setTimeout(wake, 1000)));
    for (const end = performance.now() + 250; performance.now() < end;);
    if (--left === 0) finish();
  },
}));
grano.oneway(board).notify(left, 1);
await Promise.race([finished, grano.broken(board)]);
fetch(await board.notify(0, 0).then(() => 'whole', () => 'broken'), { method: 'POST' });
</script>"""

verdicts = queue.Queue[str]()


class Site(SimpleHTTPRequestHandler):
    def do_POST(self) -> None:
        verdicts.put(self.path)


os.symlink(os.environ["NODE_MODULES"], "node_modules")
Path("index.html").write_text(PAGE % json.dumps([lone(PROBE).mint("board", "news"), not CONTROL]))
server = ThreadingHTTPServer(("127.0.0.1", 0), Site)
threading.Thread(target=server.serve_forever, daemon=True).start()
options = ["--headless", "--no-sandbox", "--user-data-dir=profile", "--remote-debugging-port=0"]
only_loopback = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"
with subprocess.Popen(
    ["chromium", *options, only_loopback, f"http://127.0.0.1:{server.server_port}"]
) as browser:
    verdict = verdicts.get()
    browser.terminate()
if verdict == "/broken":
    bug("the page's references broke")
