"""The audit reports a reference that breaks after a pause of one second, also in its storm."""

from rig import CONTROL, bug
from rig.audit import SECOND, passes, process

OBJECT, TENANT = 100, 200
authority = {"object": OBJECT, "is_saved": False, "tenant": TENANT, "way": "Direct"}
ungated = authority | {"gates": [], "guards": [], "spared": []}
call = {"handle": 1, "seq": 0}
pause = {"process": process(6 if CONTROL else 0), "fault": "Pause", "from": 50 * SECOND}
if passes(
    [
        (1, 0, {"Tenant": {"tenant": TENANT}}),
        (1, 0, {"Made": {"object": OBJECT, "is_settled": True}}),
        (2, 1, {"Issued": {"handle": 1, "authority": ungated, "origin": "Made"}}),
        (2, 1, {"Held": {"handle": 1, "is_settled": True}}),
        (3, 1, {"Sent": {"stamp": call, "wants_reply": True}}),
        (4, 0, {"Delivered": {"stamp": call, "object": OBJECT, "thread": 1}}),
        (5, 1, {"Answered": {"stamp": call, "outcome": {"Ok": None}}}),
        (51, 0, {"Fault": pause}),
        (52, 1, {"Broke": {"handle": 1, "failure": {"kind": "NotDelivered", "text": ""}}}),
    ]
):
    bug("the checker passed a break after a pause of 1 s")
