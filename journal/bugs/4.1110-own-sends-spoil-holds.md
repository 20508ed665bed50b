# 4.1110: a leaving tenant's sends on promises made its holds run out

**Found by** the short audit in CI, where a hand-back took 60 s, and traced by a model with the drain's log.

**How it showed.** The keeper's calls waited up to 4 s, every 4.6 s. That was taken for an overload, but it was one hold after another. In a rerun on cores of its own, each hold that failed so had only one kind of work left: one-way messages that a leaving tenant had sent on promises since it began.

**Cause.** A hold took such messages from the tenant's own tasks for its first second. Their promise may be the answer of a method elsewhere that calls one of the leaving objects. That call is held, so the hold waited for itself.

**Fix.** A move's hold refuses them from its start. Those on a reference that is following its own host are still taken for a second.

**Test.** `durable/own_holds.rs`.

**Cost.** Such a task gets `Overloaded` up to a second sooner.

**What is left.** A message that was sent just before the hold, or by a method that is running in it, can still spoil that hold. So can a node that is really overloaded: on crowded cores the audit's rounds took 4 to 11 s, and its hand-back gave up once.
