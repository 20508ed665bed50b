# 4.41 One stuck send keeps a ledger from its home for ten minutes

**Found by** a model testing the fix of [4.27](bug-4.27-move-gives-up-on-a-promise.md), which caused it. It is open.

**How it shows.** A guest sends a one-way message on a promise that never settles, and her home comes back. The keeper serves her tickets, but the home is not ready for ten minutes, and cannot remove her.

**Cause.** A move is put off for such a message, and nothing tells a promise that is slow from one that is stuck.

**What was weighed.** A shorter limit would lose the messages of 4.27 again. An operator can stop that keeper, which hands over within a stop's time. A removal could also tell the keeper to wait no longer for that peer. That was not built.

**Test.** `stuck_send_keeps_ledger_away.rs`, an expected failure.
