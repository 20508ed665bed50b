# 2.67: some nodes never hear of a new address

**Found by** a model testing the operator's tools.

**How it showed.** In a fleet of nine, one node went on dialling another's old address. `tenant move` to that node failed, and so did every `tenant restore`.

**Cause.** Greetings keep and pass on only the entries of nodes that share a ledger.

**It is open.** Its expected failure is `grano-known-issues/scripts/readdress_unheard.py`.
