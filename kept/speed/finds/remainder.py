"""T5: the wait for a dead home's lent gates is carried through a hand-back, and through a stop or kill after it."""
import os, time
import rig
from rig import call, must, say

def test() -> list[str]:
    home, b, c = nodes = rig.ring()
    doc = b.document("bob", "d")
    home.ok("tenant", "add", "al"); home.ok("object", "create", "al", "share", "s")
    t = home.ok("ticket", "mint", "al", "share", "s")
    if not rig.CONTROL: must(call(t, "link", "x", doc))
    home.kill()
    rig.soon(lambda: call(t, "list").returncode == 0 or call(t, "list", "").returncode == 0, what="takeover")
    began = time.time(); say("taken over")
    home.start(); home.wait_ready(); say("home ready", home.ledger())
    then = os.environ.get("THEN")
    if then:
        time.sleep(1); (home.kill if then == "kill" else home.stop)(); home.start(); home.wait_ready(); say("again")
    rig.soon(lambda: home.run("ticket", "revoke", "al", "-", input=t).returncode == 0, what="revoke")
    waited = time.time() - began; say("revoked", round(waited, 1), "s after the takeover")
    return [] if rig.CONTROL or waited > 17 else [f"acknowledged after {waited:.1f} s"]

rig.main(test)
