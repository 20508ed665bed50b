# 3.47: refunded posts were listed as lost

**Found by** a model that checked a record from outside. One run listed 62 lost posts where 1 was.

**How it showed.** Dave revoked Carol's ticket, was backed up, refused two more posts, and was rolled back. Both had been refunded, and were listed as lost, so an operator would pay them twice.

**Cause.** A stream records the first letter that it has given up. A gap was cut at that letter only if it *contained* it. This gap began later.
Reading that code showed two more of the kind. A letter that fitted no method was counted, though its fallback had run. And once a restore had undone a revocation, the record of what had been given up was deleted, so a second restore counted those.

**Fix.** One rule: a gap leaves out every letter that its sender was told had no effect. The given-up letters are an open run, which is closed and kept when a letter arrives again. The courier notes each verdict in order, in one place.

**Rejected.** Cutting the gap whenever it ends after that letter is a change of one line, but leaves the other two.

**Cost.** One write for each letter that fits no method.

**Tests.** `nor_is_one_that_was_refunded_after_a_backup_that_has_the_revocation`, `a_second_gap_has_what_ran_after_a_revocation_was_undone_and_nothing_undelivered`.
