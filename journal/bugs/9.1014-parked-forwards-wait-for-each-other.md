# 9.1014: parked forwards waited for each other

**Found by** a model testing flow control on real processes.

**How it showed.** Five senders who awaited `ready()` sent 1 MB messages through 16 facets each. The forwards stopped for good, with an idle target and an empty link, and no error came.

**Cause.** A parked forward is charged to its peer's waiting bytes. It went on only once that account was less than half full, and the parked forwards alone had filled it.

**Fix.** A session in which nothing waits takes a forward whatever the account says, as an idle local object already did. Sending only moves its charge, and what then waits depends on its target alone.

**Test.** `api/parked_forwards.rs`.

**Cost.** While the account is that full, one message at a time can wait in each session.
