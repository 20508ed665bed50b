# 11.42: a move drops messages that wait for an OCapN listener

**Found by** a model testing the clients and connectors.

**How it showed.** An Endo client was behind with 1,000 messages, and held a document of another tenant, which moved. The move succeeded, and the listener got about half.

**Cause.** A broken export closes the session, which breaks its proxies at once. Only a stop first empties them.

**It is open.** Its expected failure is `grano-known-issues/scripts/ocapn_move_drops_sends.py`.
