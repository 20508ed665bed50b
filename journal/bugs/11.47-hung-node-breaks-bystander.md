# 11.47: hung nodes kept a page from a healthy one behind their proxy

**Found by** a model testing the clients and connectors.

**How it showed.** After the proxy closed its connections, the healthy node's reference broke.

**Cause.** A browser opens one socket to a host at a time, and each hung handshake was kept for 8 s.

**Fix.** A URL that has been silent for a lease gives way to one that has not. A node that has only just hung still takes its 8 s.

**Test.** "Hung nodes do not keep a page from a healthy one behind their proxy".
