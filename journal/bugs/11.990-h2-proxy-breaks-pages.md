# 11.990: behind an HTTP/2 proxy, a short outage broke pages' references

**Found by** a model testing OCapN with roles and proxies.

**How it showed.** With haproxy and `alpn h2`, an outage of 3.9 s broke references.

**Cause.** A page outlasts TCP's back-off by opening another WebSocket. Chromium opens it inside the HTTP/2 connection that has stalled, if the proxy offers that.

**Fix.** Only in the proxy's configuration, which the manual now gives. A page has no way to ask for a new connection, and the node sees HTTP/1.1 either way, so it cannot refuse such a proxy. A dot after the host's name was considered, but does nothing for an address, and proxies route by that name.

**Test.** None in the suites, which have no haproxy.
