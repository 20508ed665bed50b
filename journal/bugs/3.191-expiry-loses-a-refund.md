# 3.191: a saved reference's expiry loses the refund of a waiting post

**Found by** a model that compared a holder's expiry with a ticket's. The receiver was down until after the expiry, and the sender restarted meanwhile. The post was listed as `OutcomeUnknown`, and its `if_undelivered` never ran.

**Cause.** A hidden grant outlasts its end so that its holder can withdraw her posts. But it had never had an expiry of its own, and the lookup by secret refused an expired record.

**Fix.** The lookup finds the record, and only an open checks its date.

**Test.** `a_post_on_a_saved_reference_that_expires_first_is_refunded`.
