"""Promise (O9, N9, K6; network.md): a fault of an uninvolved node breaks nothing, and a whole fleet can share one URL.

Steps: three nodes are behind the manual's nginx, at one URL. Node 1's machine loses power: it is killed, and its
packets vanish. For a minute, six Chromiums each load a page again and again, which opens a ticket of node 0's and
calls it. Node 0 is healthy, and so is its other keeper. CONTROL=1 only kills node 1, so that its port refuses.
HOME_NODE=1 opens a ticket of node 1's, which a keeper has taken over.

Expected: each open succeeds. Got: a fifth take over 5 s, and about one in ten fails after 15 s, for as long as
the machine is down. nginx keeps dealing sockets to it, since a page gives up long before nginx's own 60 s.
"""

from rig import *

PAGE = r"""
import { connect } from 'grano';
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms)), ticket = await file('doc.ticket');
while ((await file('go')) != '1') await sleep(300);
const me = await connect(), began = Date.now();
const failed = await me.open(ticket).read().then(() => null, (error) => error.message);
await tell({ failed, seconds: (Date.now() - began) / 1e3 });
await sleep(300);
location.reload();
"""
RULES = "table inet off {\n chain input {\n type filter hook input priority 0;\n ip saddr 10.0.0.2 drop\n ip daddr 10.0.0.2 drop\n }\n}\n"


def test(rig):
    rig.up(3, url=URL)
    rig.nginx()
    rig.make(int(os.environ.get("HOME_NODE", 0)), "carol", "document", "doc")
    (rig.dir / "go").write_text("0")
    rig.serve_pages(PAGE)
    for who in range(6):
        rig.browser(who)
    time.sleep(3)
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    rig.stop(1, signal.SIGKILL)
    time.sleep(7)
    assert rig.call("doc", "read") == ""
    (rig.dir / "go").write_text("1")
    time.sleep(20 if CONTROL else 75)
    assert len(rig.events) > 6 and not any("crash" in it for it in rig.events), rig.events
    failed = [it["failed"] for it in rig.events if it["failed"]]
    slow = [it for it in rig.events if it["seconds"] > 5 and not it["failed"]]
    print(
        f"of {len(rig.events)} opens, {len(failed)} failed, and {len(slow)} more took over 5 s:", set(failed)
    )
    return not failed


main(test)
