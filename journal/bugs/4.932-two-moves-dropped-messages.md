# 4.932: two moves at once dropped a sender's last messages

**Found by** a model checking a record of clients' requests, in a run with no fault but moves.

**How it showed.** Bob's task sent to Carol's pad, which follows. Carol began to move between his cut and his removal, and 68 accepted messages never started.

**Cause.** Her hold leaves such messages for her next home, and only their sender can take them there. His hold waits for those, but after his cut nothing did, and his tasks could still send.

**Fix.** From a tenant's cut on, no shut session spares her. And a host waits for [every holder's answer](4.244-leaving-holder-loses-sends.md). An exhaustive model showed that neither suffices alone.

**Test.** `durable/two_moves.rs`, at six offsets and with outages of up to 4 s.

**Cost.** Between her cut and her removal, a tenant's tasks are refused one-way messages to a host that is leaving too.
