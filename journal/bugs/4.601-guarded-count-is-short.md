# 4.601: a guarded reference's break counted too few lost messages

**Found by** the audit's first run with [the rule that a break's count has every lost message](12.11-wide-excuses.md), at seed 55001. It was never released.

**How it showed.** A listener came in through a ticket, and was an object of the very tenant that it was passed to. The ledger's lease lapsed, so six one-way messages to it waited, and the term then ended.
`broken()` said that none was lost. A later send said six.

**Cause.** A peer's own plain reference is just its object, with no word for counts, so its messages are counted only as they are lost. That is enough for a reference that breaks only after its mailbox has been emptied.
A guard around such a reference took the same short cut, though it breaks first and loses its messages a moment later.

**Fix.** A message on a guarded reference always counts as pending. That costs a lookup among the object's keepsakes.

**Test.** `its_break_counts_the_messages_that_were_waiting_for_the_lease`.
