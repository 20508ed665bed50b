# 2.39 Keepers called each other down on a healthy ledger

**Found by** a model testing the operator's tools.

**How it showed.** After a 15 s pause of one, two keepers that do not keep each other both had `grano_ledger_members_unreachable` at 1 for good. A replaced keeper alerted too.

**Cause.** A member counted as reachable only with a link that was up, and two followers never dial each other.

**Fix.** A member without a link is down only if some ledger gives this node reason to have one. Otherwise status shows `-`, and their leader judges it.
Having followers call each other would have given an answer, at the price of traffic on every idle ledger.

**Cost.** `reachable` can be null in `status --json`.

**Test.** `a_member_is_down_only_if_this_node_should_have_a_link_with_it`, in `grano-cli/src/monitor/mod.rs`.
