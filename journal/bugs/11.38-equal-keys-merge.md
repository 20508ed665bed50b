# 11.38: Python merges a map's keys 1 and `true`

**Found by** a model testing the clients and connectors.

**How it showed.** A map with those two keys arrived with one entry.

**Cause.** `_to_dict` does not compare the dictionary's length with the number of pairs.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_merges_keys.py`.
