# 6.60: a deposed relay forwards after its ticket's revocation

**Found by** a model testing the core under faults.

**How it showed.** A relay was cut off from its keepers, and one of those revoked its ticket. It forwarded about 240 more calls, over 5.6 s.

**Cause.** By reading, `Guest::limits` asks only whether the gate has failed, and not whether the ledger's lease has lapsed. An attached guest is no loan either, so the revocation does not wait for it.

**It is open.** Its expected failure is `grano-known-issues/scripts/deposed_relay_forwards.py`.
