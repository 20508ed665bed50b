"""An upgrade that no stored alarm fits is accepted, and drops them all.

Promise (values.md): "A node refuses to start if its types do not fit what it has stored, and says what to change", and what
does not fit "is refused and left unchanged".
Steps: 20 reminders are set. A release adds a `bool` to the alarm's argument, and forgets `#[serde(default)]`. It is rolled
out. Once the reminders are due, the operator rolls back.
Expected: the release is refused, or the node is not ready, or the alarms wait for a program that reads them, as they do if
the same slip is made in the object's own state.
Got: "Restarted 3 nodes", all are ready, and each alarm is dropped as it falls due. They are listed in `tenant posts`, but no
command sends them again, and the rollback brings none back.
CONTROL=1: the release changes no type.
"""

from rig import *


def main():
    with Site(program("usage_releases")).up() as s:
        diary = s.make(1, "bob", "diary", "main")
        for i in range(20):
            if (r := call(s, diary, "remind", 20, f"bill {i}")).returncode:
                raise Trouble(r.stdout + r.stderr)
        due = time.time() + 20
        release(s, "first" if CONTROL else "urgent")
        accepted = not s.show(0, "fleet", "restart", "--patience", "15s").returncode
        time.sleep(max(0, due + 3 - time.time()))
        release(s, "first")
        if not accepted:
            return
        s.show(0, "fleet", "restart")
        time.sleep(5)
        rung = json.loads(call(s, diary, "rung").stdout)
        if len(rung) < 20:
            print(*s.run(1, "tenant", "posts", "bob").splitlines()[:3], sep="\n")
            return f"the release was accepted, and {len(rung)} of 20 confirmed alarms have rung"


verdict(main)
