# 7.7 A break hid the gap of a shed call

**Found by** a model testing the core.

**How it showed.** A host that was behind shed some calls and ran later ones. Its refusals were lost in an outage, so the sender got `OutcomeUnknown` for all of them, and could not tell that there was a gap.

**Cause.** A call was passed as soon as its refusal was written.

**Fix.** After a refusal with `Overloaded` or `Invalid`, no later message of that session starts until the refusal's batch is acknowledged. Older messages go on, so a long queue hides the wait.
If someone has been handed the object behind such a message, the whole object waits, as it does for a ledger's lease.

**Test.** `no_call_passes_one_that_was_shed_until_its_sender_has_heard`.

**Cost.** A refused call delays its session's later messages by up to a round trip.

**Not covered.** A call that was cancelled or late is passed at once. Its caller knows of that, and a wait after each late call would make the next one late too.
A saved object holds its refusal of bad arguments behind earlier saves, so later calls can start before that refusal is written.
