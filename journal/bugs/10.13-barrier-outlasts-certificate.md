# 10.13: a hand-off that was redeemed in time failed behind its giver's slow messages

**Found by** the simulator, at seed 6179, once protocol 4 had changed how its messages fall into datagrams.

**How it showed.** With no fault but 10% loss in bursts, a transfer crawled for 4.8 s. A hand-off behind it failed with "the giver's earlier messages on this reference never arrived". Certificates lasted under 4 s in that world.

**Cause.** A redemption waits at its barrier for the giver's earlier messages, and gave up when its certificate expired. So one that came late in that life had almost no time.

**Fix.** It waits a lease and a lifetime from its redemption, as a reference that is passed back already did. The certificate must still be redeemed before it expires.

**Cost.** A giver whose messages never come holds the recipient's promise for 40 s, and held it for 30 at most.

**The rest.** That still failed a hand-off behind writes that took over 40 s. The wait needs a bound, since a giver can name a batch that it never sends. But every batch of a backlog is full, so the 40 s now also count from when the last long batch, or a part of one, arrived.
A dishonest giver can make that last for as long as it keeps sending, as it could by passing a promise that it never resolves. A certificate that itself waits in a backlog beyond its expiry is still refused.

**Tests.** `a_certificate_that_was_redeemed_in_time_waits_for_a_slow_write_past_its_expiry` and `a_hand_off_waits_for_its_giver_s_writes_for_as_long_as_they_keep_arriving`, in `grano-sim/tests/races`.
