# 10.34: over TCP, an outage of 3.9 s costs a home its ledger

**Found by** a model testing the core under faults.

**How it showed.** With UDP blocked and a round trip of 200 ms, 7 of 40 such outages caused a takeover. Over UDP none of 20 did.

**Cause.** Inferred: a new connection is tried once a second, and needs three round trips. That uses up the second before the keepers take over.

**It is open.** Its expected failure is `grano-known-issues/scripts/tcp_outage_costs_ledger.py`.
