# 2.86: `ticket reopen` said that it had done nothing

**Found by** a model testing the operator's tools.

**How it showed.** The node was drained just after 15,000 grants had been reopened by name. The command exited with 69.

**Cause.** It reads each grant again afterwards, and passed that read's error on as it was.

**Fix.** That error now says that the outcome is unknown.

**Test.** `a_reopening_that_is_cut_short_after_its_writes_does_not_say_that_it_did_nothing`, in the command's `tenants.rs`. It cannot stop the command, so it widens the window with 4,000 grants, and passes if it misses that.
