# 11.64: one message to a moved object dropped an OCapN peer's later ones to others

**Found by** a model trying to break the fix of 11.42.

**How it showed.** Endo sent to two tenants' documents, and one tenant was moved. A dead holder of Endo's listener kept the session open for a lease. Meanwhile 17 messages to the other document vanished.

**Cause.** A gap cut the peer off from every object. That lost little while the session ended at once, but 11.42's fix made it wait for holders.

**Fix.** Order is owed for each reference, so a gap cuts the peer off only from that object. The session still ends without a lull, and never as a clean goodbye.
A refusal by a working reference to another node still cuts off everything, since that node could not tell which messages to drop. Ending without the holder's word would have lost a live one's messages.

**Test.** `a_message_to_the_object_that_has_moved_drops_no_later_one_to_another`.
