# 4.242: following does not hide every move

**Open.** A way through another node's share fits no pass. A tenant that stays behind refuses one-way messages. [The design's entry](../following.md#what-stands-in-the-way) says why, and what to try for the pause.

A facet's senders are shut even if its target follows. With a hold of 0.8 s, a sender of 50 messages a second had 42 to 51 refused in a move there and back. No call failed, and nothing that was accepted was lost.
