# 2.31 A keeper that died while it led, and was replaced, could never be drained

**Found by** a model testing the operator's tools.

**How it showed.** Every `grano drain` failed, for a ledger of which the node was no member.

**Cause.** A drain went by the saved vote, which a member that is outside never changes.

**Fix.** A vote counts only while the member runs.

**Test.** `grano-ledger/src/sim/outages.rs`, `a_keeper_that_died_while_it_led_and_was_replaced_holds_nothing_to_drain`.
