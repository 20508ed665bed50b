"""Promise (O1, O13): there are no hidden gaps. If a message is delivered so was every earlier one, through forwards too.
Past a quota a one-way message is refused at its send, or breaks its reference, and nothing later is delivered.

Steps. Three nodes: a sender, facets, and their target. A fifth of the datagrams from the facets to the target are lost.
1. The target's tenant has a quota of 100 running methods, and 100 long polls. So it refuses any async method.
2. The sender sends two one-way messages through a facet: `write`, which is async, and then `commit`, which is not.
   Both are accepted. That is repeated with 300 facets.

Expected: `write` is lost, the reference breaks, and `commit` never starts.
Got: in about a tenth of the rounds `commit` starts, though `write` never does.
CONTROL=1 loses no datagrams.
"""

import subprocess
import rig

LOSS = """table inet gap { chain c { type filter hook input priority 0;
udp sport 7402 udp dport 7401 numgen random mod 100 < 20 drop
}
}
"""


def has_held(is_control):
    log = rig.start("threads_gap", "target").stdout.readline().strip()
    desk = rig.start("threads_gap", "facets", log).stdout.readline().strip()
    if not is_control:
        subprocess.run(["nft", "-f", "-"], input=LOSS, text=True, check=True)
    return rig.verdicts([rig.start("threads_gap", "sender", desk, log)], 100)


rig.main(has_held)
