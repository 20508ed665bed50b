"""A payment by post vanishes if the payee's method sets an alarm.

Promise (persistence.md): a post "takes effect exactly once", or its `if_undelivered` post runs; an alarm "ends with
the access of the call that set it ... If that access came through another node, it waits for that node's word".
Steps: persistence.md's Account, whose `deposit` also sets an alarm. Alice and Bob are on two nodes, with plain tickets.
Alice's ticket deposits 100, which works, and pays Bob 30. There is no fault.
Expected: 100 in all, as 70 + 30 or, after a refund, 100 + 0.
Got: `pay` succeeds, Alice has 70 and Bob 0. The alarm's `send` fails in every post whose sender was called through an
ordinary ticket, and no refund runs. Only `tenant posts` tells.
CONTROL=1: Alice's ticket is minted with --first-contact.
"""

from rig import *


def main():
    with Site(program("usage_manual")).up() as s:
        alice = s.make(0, "alice", "account", "main", *(["--first-contact"] if CONTROL else []))
        bob = s.make(1, "bob", "account", "main")
        open(s.dir + "/bob.ticket", "w").write(bob)
        for step in (["add_payee", "bob", "bob.ticket"], ["deposit", 100], ["pay", "bob", 30]):
            if (r := call(s, alice, *step)).returncode:
                raise Trouble(r.stdout + r.stderr)
        for _ in range(15):
            time.sleep(1)
            has = [json.loads(call(s, t, "balance").stdout) for t in (alice, bob)]
            if sum(has) == 100:
                return
        s.show(0, "tenant", "posts", "alice")
        return f"pay succeeded, and 15 s later Alice has {has[0]} and Bob has {has[1]}, of 100"


verdict(main)
