# 4.82: a sharer's move refused a reference that did not pass her gate

**Found by** the short audit, in one run of nine on a loaded machine.

**How it showed.** A one-way message on a reference with no gate got `Overloaded`, while an unrelated tenant moved.

**Cause.** 4.78's fix shut a lane, which is all of a sender's references to one object. By reading, this sender also held that object through the tenant's share.

**Fix.** ShutLane can name one export, and for a gate it does. A facet of the sender's that forwards to that object is still shut, whichever reference it uses.

**Test.** `a_sharers_move_or_stop_waits_for_what_her_guests_have_sent_to_another_nodes_object` now also sends on a direct reference.
