"""The audit reports a one-way message that was accepted well before its target's tenant moved, and never came."""

from rig import CONTROL, bug
from rig.audit import passes

OBJECT, TENANT = 100, 200
authority = {"object": OBJECT, "is_saved": False, "tenant": TENANT, "way": "Direct"}
ungated = authority | {"gates": [], "guards": [], "spared": []}
first, second = ({"handle": 1, "seq": seq} for seq in (0, 1))
moved = TENANT + 1 if CONTROL else TENANT
if passes(
    [
        (1, 0, {"Tenant": {"tenant": TENANT}}),
        (1, 0, {"Made": {"object": OBJECT, "is_settled": moved != TENANT}}),
        (2, 1, {"Issued": {"handle": 1, "authority": ungated, "origin": "Made"}}),
        (2, 1, {"Held": {"handle": 1, "is_settled": True}}),
        (3, 1, {"Sent": {"stamp": first, "wants_reply": True}}),
        (4, 0, {"Delivered": {"stamp": first, "object": OBJECT, "thread": 1}}),
        (5, 1, {"Answered": {"stamp": first, "outcome": {"Ok": None}}}),
        (50, 1, {"Sent": {"stamp": second, "wants_reply": False}}),
        (55, 0, {"Moving": {"tenant": moved, "to": 4}}),
        (56, 0, {"Moved": {"tenant": moved, "outcome": {"Ok": None}}}),
    ]
):
    bug("the checker passed a move that lost a message")
