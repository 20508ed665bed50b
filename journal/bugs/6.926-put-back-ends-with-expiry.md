# 6.926: after a restart, a document that was put back ended with its editor's expiry

**Found by** a model testing references that follow moves.

**How it showed.** As in [6.925](6.925-put-back-ends-with-ticket.md), with a folder that Alice held through `expires_in`.

**Cause.** Each pass worked its expiry out anew from two clocks, and each made a gate of its own. So the folder and its document were behind different gates.

**Fix.** An expiry gets a date and a random id when it is first saved. Records only copy those, and a node has one gate for each. Comparing dates would not do: two references that are given a day in the same millisecond would pass for one share.

**Test.** `a_page_that_is_put_back_after_a_restart_or_a_move_outlasts_its_editors_expiry`, in `access/putting_back.rs`.

**Cost.** Up to ten bytes in each record that has an expiry.
