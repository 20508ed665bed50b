"""The audit reports a post that arrives after its revocation, also if an uninvolved process was paused then."""

from rig import CONTROL, bug
from rig.audit import SECOND, passes, process

letter = {"id": 1, "manner": "Post", "written": 0}
sender = {"posted": [letter], "returned": [], "received": []}
receiver = {"posted": [], "returned": [], "received": [[letter, 100 * SECOND]]}
fault = {"process": process(6), "fault": "Mute" if CONTROL else "Pause", "from": 9 * SECOND}
if passes(
    [
        (1, 0, {"Post": [1, {"Tied": {"tie": "ReceiversGrant", "sender": "", "receiver": ""}}]}),
        (10, 0, {"Post": [1, "Revoking"]}),
        (10, 0, {"Post": [1, "Revoked"]}),
        (11, 0, {"Fault": fault}),
        (150, 0, {"Post": [1, {"Read": {"asked": 150 * SECOND, "sender": sender, "receiver": receiver}}]}),
    ]
):
    bug("the checker passed a post that came 90 s after its revocation")
