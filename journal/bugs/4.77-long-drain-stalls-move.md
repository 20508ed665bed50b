# 4.77: what was saved while a move waited was copied only after its cut

**Found by** a model testing moves over slow paths.

**How it showed.** A move waited 35 s for a tenant's work, while clients uploaded 68 MiB. The tenant was then down for 10 s, and the move failed.

**Cause.** The passes of the copy ended before that wait, so all that it saved went into the tail.

**Fix.** Passes go on until the cut. One that is under way then is finished first, within the tail's time.

**Cost.** The pause can include the rest of such a pass.

**Test.** `what_is_saved_while_a_cut_waits_is_copied_before_it`.
