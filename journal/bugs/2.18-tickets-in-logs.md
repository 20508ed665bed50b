# A ticket reached the log inside other text

**Found by** a model testing the guards.

**How it showed.** A name such as `for-TICKET`, or the reason of an OCapN abort, was logged whole.

**Cause.** Only errors were blanked, and a name was refused only if it began with a ticket.

**Fix.** Every line of a node's log is blanked as errors are. The OCapN session blanks a reason itself, for programs with a log of their own. A new tenant's or object's name may hold no ticket. A tester of this fix found that a folder's name still could, and that a wrapped ticket got through once its line break was escaped. Both are mended.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_name_holds_no_ticket_and_no_byte_order_mark`.
