#!/usr/bin/env python3
"""Promise (O9, N2, N9, J1): an outage of up to 4 s breaks nothing, and a link outlives its connections, also for a page
behind a proxy.

Steps: haproxy serves the page and `/grano` on one port, with `alpn h2,http/1.1`. 12 users in Chromium each hold a
document. All packets to and from the proxy's port are dropped for 3.9 s, up to four times.
HOW=nat drops only those of the connections that exist, once and for good, as when a NAT forgets them. New ones work.
CONTROL=1 has haproxy speak only HTTP/1.1.

Expected: no reference breaks. Got: they do. Chromium opens WebSockets inside its HTTP/2 connection (RFC 8441), so
each successor that websockets.ts dials is a stream of the connection that has stalled.
"""
from rig import *
from tabs import Browser, haproxy

PAGE = """import * as g from 'grano';
const me = await g.connect();
globalThis.doc = await me.open((await file('plan.ticket')).trim());
g.broken(doc).then((why) => (globalThis.why = String(why)), (why) => (globalThis.why = String(why)));
globalThis.isUp = true;"""


def drop(ports: str | None) -> None:
    rules = f"table inet t {{\nchain c {{\ntype filter hook input priority 0\ntcp sport {ports} drop\ntcp dport {ports} drop\n}}\n}}"
    subprocess.run(["nft", "-f", "-"], input=rules if ports else "delete table inet t", text=True, check=True)


def test(rig: Rig) -> bool:
    rig.up(1, url=URL)
    rig.make(0, "carol", "document", "plan")
    rig.serve_pages(PAGE)
    haproxy(rig, "http/1.1" if CONTROL else "h2,http/1.1")
    browser = Browser(rig)
    tabs = [browser.tab("https://127.0.0.1:8443/index.html") for _ in range(12)]
    rig.say("sockets by protocol:", set(re.findall(r"/grano\S* (HTTP/[\d.]+)", (rig.dir / "haproxy.log").read_text())))
    for outage in range(1 if os.environ.get("HOW") == "nat" else 4):
        time.sleep(3)
        if os.environ.get("HOW") == "nat":
            listed = subprocess.run("ss -Htn state established dport = :8443".split(), capture_output=True, text=True).stdout
            drop("{" + ",".join(re.findall(r":(\d+)\s+127.0.0.1:8443", listed)) + "}")
            time.sleep(16)
        else:
            drop("8443")
            time.sleep(3.9)
            drop(None)
            time.sleep(11)
        broken = [why for tab in tabs if (why := browser.run(tab, "globalThis.why"))]
        rig.say(f"outage {outage + 1}: {len(broken)} of {len(tabs)} pages have lost their references", broken[:1])
        if broken:
            print(f"BUG: {len(broken)} of {len(tabs)} pages lost their references")
            return False
    return True


main(test)
