# 11.36: pipelining on a reply turns its result into `Failed`

**Found by** a model testing the clients and connectors.

**How it showed.** After `found = desk.find('x'); found.read()`, awaiting `found` gave `Failed` where the method had returned `None`.

**Cause.** `Calls::send` then asks for a reference, and keeps no other result.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_pipelining_loses_result.py`.
