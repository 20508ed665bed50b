# 4.242: following does not hide every move

**Open.** A way through another node's share fits no pass. [An entry](../following-through-shares.md) has what that takes, and a design.

A tenant that stays behind refuses one-way messages on references that follow, if those have a backlog or it is still behind after a tenth of the grace. Shares pause while the move waits for a hand-off that nobody redeems. [Another entry](../pauses-of-a-move.md) has both.

A facet's senders are shut even if its target follows. With a hold of 0.8 s, a sender of 50 messages a second had 42 to 51 refused in a move there and back. No call failed, and nothing that was accepted was lost.
