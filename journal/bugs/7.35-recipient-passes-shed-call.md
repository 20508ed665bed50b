# 7.35: a recipient ran past his giver's shed calls, and a break hid the gap

**Found by** the audit's seed 9602, as one `HandOffOrder`. A flooded host shed 24 calls. Their sender shared the object, the recipient's call ran, and the host was killed 8 ms later. She got `OutcomeUnknown` for all 24.

**Cause.** [7.7](7.7-gap-hidden-by-a-break.md) holds a session's later messages until its refusals are acknowledged, and [9.17](9.17-dead-giver-blocks-object.md) holds recipients behind such a *message*. Here every later message had been shed too, so nothing was left to wait behind.

**Fix.** A barrier waits like a message, until the refusals below it have been heard. If the giver's session breaks first the barrier opens, so her death still costs her recipient only time.

**Cost.** A share that follows a refusal by the host waits for up to a round trip.

**Not covered.** A call can be refused as it starts, after the barrier has opened: for bad arguments, at the quota of running methods, or in a stop. If no message of hers is behind it, her recipient goes on at once.
Holding him needs a claim on the object with no message to carry it. Should a break then swallow the refusal, both see just what they would if the break had come first.

**Tests.** `no_recipient_passes_a_shed_call_until_its_sender_has_heard` and `a_recipient_outlasts_a_giver_who_never_hears_of_her_shed_call`. Both fail without the fix.
