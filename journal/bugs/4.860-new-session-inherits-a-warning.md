# 4.860: a new session inherited the warning of a dropped one

**Found by** the short audit, in the first run that judged deadlines with its [narrower excuses](12.11-wide-excuses.md).

**How it showed.** A guest got her first reference to a guest of another node. Her one-way messages 16 and 63 ms later were refused, because "a stop or a move is waiting for earlier messages". From 347 ms on they were accepted. Neither guest moved, nor did the maker of the reference's guard. But the host's node was handing a ledger back, and was warning every sender to that ledger's tenants off.

**Cause.** A [warning](../whom-a-move-refuses.md) stands for 0.2 s, and is kept under its session's slot. It does not keep that session. An empty session was dropped with its warning still standing, and the link's next session, between any two peers, got the slot. Nothing was lost, since the sender was told.
The records do not show slots, so that this happened in the audit's run is an inference. The test gets the same refusal that way.

**Wrong guesses.** That the hand-off's promise was born shut, but two calls had been answered before the second refusal. That a move on the holder's node had held her session back, but a move of one tenant holds back only that tenant's.

**Fix.** Dropping a session forgets its warnings, its gated lanes, and what it has told the other side in this tick. The last of those could have put a new session's own warning off by a tick. Keeping them under the session's id would have added a lookup to each one-way message. The checker is unchanged.

**Test.** `a_new_session_inherits_no_warning_from_one_that_has_been_dropped`, in `durable/bystanders.rs`. Its first form passed without the fix: the holder had called the guest, so her session waited for its credit, and on virtual time the warning ran out first.
