# 2.97: a node that was down never hears of a newcomer

**Found by** a model that added a node to a fleet of 40, of which one was down. Thirty seconds after that one's return, the newcomer's `ticket tree` failed, and a move there was refused.

**Cause.** `fleet add` told each node once, and nobody told an absent one later. The command said to repeat it, which never succeeds in a fleet that always has a node down.

**Fix.** Each node keeps the latest change to each member, and [compares that with a seed's](../membership-without-a-master.md) every 3 s.

**Test.** `a_node_that_was_down_hears_of_a_newcomer_while_another_is_down`, and the rest of the command's `absentees.rs`.
