# 6.191: a timed post that has fallen due outlasts its caller's expiry

**Found by** a model that compared a holder's expiry with a ticket's. If the receiver was down when the post fell due, it ran whenever that came back.

**Cause.** `SavedAccess` leaves its limits out when it is written, so each record needs a place of its own for them. An alarm had one, and the letter that it turns into did not.

**Fix.** A letter's record ends with its limits, and the courier checks them as it does the grants.

**Test.** `a_post_that_is_due_but_not_delivered_by_its_callers_expiry_is_refunded`.
