# 4.76: a hand-back opened its senders before its guests were removed

**Found by** the audit's rule that a move drops nothing.

**How it showed.** A sender who had been shut had her next one-way message accepted 4 ms before her reference broke. It never started.

**Cause.** The end of the ledger's term ends the drain, which tells each sender of her dead references and opens her. A guest's objects that are behind no ticket work until the guest is removed, a moment later. So she was told of none.

**Fix.** The senders of a guest whose term has ended stay shut. Its removal breaks their sessions, or tells and opens them. One-way messages from the keeper's own tenants are refused meanwhile.

**Test.** `a_sender_accepts_nothing_for_a_guest_between_its_hand_back_and_its_removal` in `durable/senders.rs`.
