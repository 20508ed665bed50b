"""The audit reports a reference that breaks with no fault, also if its holder could have moved."""

from rig import CONTROL, bug
from rig.audit import passes

OBJECT, TENANT = 100, 200
authority = {"object": OBJECT, "is_saved": False, "tenant": TENANT, "way": "Direct"}
ungated = authority | {"gates": [], "guards": [], "spared": []}
call = {"handle": 1, "seq": 0}
broken = {"kind": "OutcomeUnknown", "text": ""}
if passes(
    [
        (1, 0, {"Tenant": {"tenant": TENANT}}),
        (1, 0, {"Made": {"object": OBJECT, "is_settled": True}}),
        (2, 1, {"Issued": {"handle": 1, "authority": ungated, "origin": "Made"}}),
        (2, 1, {"Held": {"handle": 1, "is_settled": False}}),
        (3, 1, {"Sent": {"stamp": call, "wants_reply": True}}),
        (4, 0, {"Delivered": {"stamp": call, "object": OBJECT, "thread": 1}}),
        (5, 1, {"Answered": {"stamp": call, "outcome": {"Ok": None} if CONTROL else {"Err": broken}}}),
        (6, 1, {"Broke": {"handle": 1, "failure": broken}}),
    ]
):
    bug("the checker passed a break with no fault")
