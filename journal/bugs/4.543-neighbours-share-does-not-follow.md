# 4.543: a reference through a neighbour's share does not follow

**Open.** Two tenants are on one node, and a reference to one's object came through the other's share. It follows if their ledger moves, and breaks if the object's tenant moves alone.

**Cause.** Its pass names the sharer's grant. The next home holds that gate from the old one, and no pass can name a held gate. So it exported a plain reference, which the holder refused as "another object". To follow it needs [all that 4.242 needs](../following-through-shares.md).

**What was mended.** The holder had been told that it would follow, so she was not shut, and lost the messages that she accepted during the move. Now a session that has such a reference is shut like any other when its host moves alone, and that reference gets no pass. One through the share of another ledger on the same node is no longer said to follow at all.

**Cost.** That session's other references refuse one-way messages during such a move, since Shut spares all or none.

**Tests.** `one_whose_sharer_stays_behind_is_shut_and_loses_no_message`, and the expected failure `neighbours_share_does_not_follow.rs`.
