# 11.79: nodes that share one URL do not say so

**Found by** a model that put three nodes behind one load balancer. Most of 30 pages failed.

**Cause.** A node that is sent a handshake for another key says nothing and counts nothing, and the page keeps that socket.

**It is open.** A node should at least warn. The expected failure checks only that, with no proxy or page, so a fix that warns at the first such handshake needs another test.
