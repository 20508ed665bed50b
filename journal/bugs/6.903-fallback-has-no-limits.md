# 6.903: a revoked guest's refund could mint

**Found by** a model reading the documents against the code.

**How it showed.** A fallback ran with the host's own access, so a ticket that it minted under `access()` had no limit.

**Cause.** It must run after a revocation, so it was stored with no gates, and nothing told that from an outright post.

**Fix.** A fallback runs as a call for an unknown share, as in 3.920. It may set alarms, and neither it nor they can mint under their access. Fallbacks that earlier releases stored are known by their ids.

**Tests.** `a_revoked_guests_refund_sets_its_alarm_and_neither_of_them_mints`.

**Cost.** A fallback that means to mint must say `outright`.
