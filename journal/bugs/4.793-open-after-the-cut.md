# 4.793: a ticket that was opened just after a move's cut gave a dead reference

**Found by** the search that found [4.790](4.790-share-fetched-during-a-move.md), at seed 56007.

**How it showed.** An open succeeded during a drain, and its reference broke 40 ms later, though its type follows. It had accepted two one-way messages, which were lost and counted.

**Cause.** A cut stops only what is behind the ledger's gates, and a peer's root is not. So it opened tickets until the term ended, which is a few commits later, and after the passes have been made.

**Fix.** After the cut it says that it does not serve the ledger, so the opener asks the next node.

**Tests.** That seed of `each_message_starts_once_and_in_order_or_is_counted` showed it. `a_ticket_that_is_opened_beside_the_cut_gives_a_reference_that_works` stages it.
