# 11.21: several OCapN uploaders failed in a short pause of the keepers

**Found by** a model testing the fixes of links.

**How it showed.** Five or more clients that stored 7 MB files failed when the keepers paused for 3 s.

**Cause.** After 2 s each session read on until it had used half of its own memory ([11.18](11.18-upload-aborted-in-outage.md)). Together they had filled the tenant's inbox by then.

**Fix.** A session also stops reading when the queue that its message joins is half full: the tenant's inbox, or the link to another node. There it goes on waiting for as long as the link's queue shrinks every 6 s.

**Cost.** An object that waits for one of the peer's replies gets it 6 s later while its tenant's inbox is half full.

**Test.** `a_stall_does_not_cost_a_fast_sender_its_session_where_the_tenant_has_less_room`, in `grano-ocapn/src/tests/pressure.rs`. The script that first showed it is gone.
