"""Promise (O9, N8, N9): an outage of up to 4 s breaks nothing. A relay's guest gets 1,024 paths to other addresses, and
pages come back after their proxy restarts.

Steps: a node behind a relay, with the default quotas, has a document. 300 clients in six Chromiums reach it through
the manual's nginx, and call it every two seconds. nginx is restarted, which takes under a second.
CONTROL=1 mints the relay's ticket with paths=4096.

Expected: no break, with 300 callers and room for 1,024. Got: 88 or so break, and cannot open the ticket for a minute.
One host gets only half the paths, all pages have the proxy's address, and a closed socket keeps its path for 60 s.
"""

from rig import *

BROWSERS, EACH = 6, 50
PAGE = r"""
import { connect } from 'grano';
const ticket = await file('doc.ticket'), sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
async function use(me, doc) {
  for (;;) {
    try {
      for (;; await sleep(2000)) await doc.read();
    } catch (error) {
      tell({ broke: error.message, at: Date.now() / 1e3 });
    }
    doc = await me.keepOpen(ticket).get();
    tell({ back: true, at: Date.now() / 1e3 });
  }
}
for (let n = 0; n < EACH; n++) {
  const me = await connect();
  use(me, await me.open(ticket));
}
tell({ up: true });
"""


def test(rig):
    rig.up(1, url=URL)
    rig.nginx()
    rig.admin(0, "tenant", "add", "ops")
    rig.admin(
        0, "ticket", "mint", "ops", "relay", "paths=4096" if CONTROL else "default", "--out", "relay.ticket"
    )
    rig.run("init", "site/node1", "-a", "127.0.0.1:7300")
    path = rig.dir / "site/node1/grano.toml"
    text = re.sub(r"(?m)^advertise.*$", 'relays = ["../../relay.ticket"]', path.read_text())
    path.write_text(re.sub(r"(?m)^metrics.*$", 'metrics = "127.0.1.2:7200"', text))
    rig.start(1)
    rig.ready(1)
    rig.make(1, "carol", "document", "doc")
    rig.serve_pages(PAGE.replace("EACH", str(EACH)))
    for who in range(BROWSERS):
        rig.browser(who)

    def count(kind):
        return sum(kind in it for it in rig.events)

    assert until(lambda: count("up") == BROWSERS, 60), rig.events
    time.sleep(5)
    assert len(rig.events) == BROWSERS, rig.events
    restarted = time.time()
    os.killpg(rig.proxy.pid, signal.SIGKILL)
    rig.proxy.wait()
    time.sleep(0.2)
    rig.nginx()
    time.sleep(22)
    rig.say(count("broke"), "of", BROWSERS * EACH, "references broke, and", count("back"), "are back")
    if count("broke"):
        until(lambda: count("back") >= count("broke"), 75)
        for kind in "broke", "back":
            times = [round(it["at"] - restarted, 1) for it in rig.events if kind in it]
            rig.say(
                kind,
                len(times),
                "from",
                min(times, default=None),
                "to",
                max(times, default=None),
                "s after the restart",
            )
        print({it["broke"][:80] for it in rig.events if "broke" in it})
    return count("broke") == 0


main(test)
