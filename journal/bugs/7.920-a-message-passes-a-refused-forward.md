# 7.920: a later message starts past a refused forward

**Found by** a model testing the runtime's threads.

**How it showed.** A facet forwarded `write` and `commit`, both one-way. Their target refused `write` at a quota. With packets lost, `commit` started in a tenth of the rounds.

**Cause.** The target held later messages until its Fail was acknowledged. The facet's node answers that Fail with a Break, which is in one batch, while the acknowledgement is in every batch. If the Break's batch was lost, the next let the held messages start.

**Fix.** Whoever makes a gap closes it: a host that refuses a call for a one-way message breaks the session in that step.

The same mistake held for calls. A Fail that reached a session which had just broken was acknowledged, and nobody heard it. So an acknowledgement no longer releases anything. The caller's node sends an ordered Noted, which cannot pass its Break. Waiting for the batch that carries the acknowledgement would not do, since the newest acknowledgement goes on the oldest draft.

**Tests.** `no_one_way_forward_starts_behind_one_that_was_refused` and `no_call_starts_behind_a_refusal_that_reached_a_broken_session`.

**Cost.** A small frame for each batch with a refusal. After a loss, held messages wait for its repair.
