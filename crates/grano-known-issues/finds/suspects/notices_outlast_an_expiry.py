"""6.901. guarantees.md, 5: what the host had sent to a revoked holder's listener "gets a quarter of a lease to start", and
"Expiry ... do[es] the same", "on every honest node, even a silent one".

Alice's node opens a ticket that expires in 4 s, and its host sends her listener a backlog of notices, which take 20 ms each.
A second before the expiry the host is killed (HOW=KILL, or STOP or TERM).

Expected: none starts over 2.5 s after the expiry (this allows 3).
Got: they go on starting until the link's lease ends, about 7.7 s after it.
CONTROL=1 leaves the host alone.
"""

from rig import *


def test():
    host, hers = alone(0), alone(1)
    ear, _ = hers.make("alice", "pad", "ear", "--first-contact"), host.make("carol", "pad", "pad")
    ticket = host.mint("carol", "pad", "pad", "--expires-in", "4s")
    expiry = time.time() + 4
    ok(app(), "call", ear, "listen", ticket, 2000, 20)
    time.sleep(max(0, expiry - 1 - time.time()))
    if not CONTROL:
        host.process.send_signal(getattr(signal, "SIG" + os.environ.get("HOW", "KILL")))
    time.sleep(15)
    after = [int(it) / 1000 - expiry for it in started()]
    print(
        f"{sum(it > 2.5 for it in after)} of {len(after)} started over 2.5 s after the expiry, the last {after[-1]:.2f} s after"
    )
    return after[-1] < 3


main(test)
