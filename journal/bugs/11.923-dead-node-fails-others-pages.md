# 11.923: behind the manual's nginx, one dead machine failed a tenth of other nodes' pages

**Found by** a model testing the clients and connectors.

**How it showed.** Opens of a healthy node's ticket failed after 15 s, for as long as the machine was down.

**Cause.** nginx waits 60 s for a connection. A page gave up long before, so nginx never marked the machine as down, and went on dealing it a third of the sockets.

**Fix.** The manual's configuration has `proxy_connect_timeout 1s`, so nginx tries the next node. A page cannot choose the proxy's upstream.

**Test.** `nginx.test.ts`, which runs the manual's configuration.
