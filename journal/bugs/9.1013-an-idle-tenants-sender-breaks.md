# 9.1013: a large message to an idle tenant breaks its sender's session

**Found by** a model trying to break the fix of [9.921](9.921-polite-senders-break.md).

**How it showed.** While six tenants' inboxes were full, a message of 24 MB to a seventh waited for 10 s, and was then turned away.

**Cause.** After a lease with its own inbox empty, the host took it for a message that would never fit, and let it come with no reservation. But the neighbours' messages were in its way.

**Fix.** That timer is gone. Only a message that could not fit in an empty pool comes with no reservation.

**Test.** `her_large_message_to_an_idle_tenant_waits_for_its_neighbours_to_make_room`.

**Cost.** Such a message waits for as long as the neighbours keep the pool full.
