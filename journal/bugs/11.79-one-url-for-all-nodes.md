# 11.79: pages fail if nodes share one URL

**Found by** a model that put three nodes behind one load balancer. Most of 30 pages failed.

**Cause.** A page kept one socket for each URL, and a node that is sent a handshake for another key says nothing.

**Fix.** A client names the node in the URL's query, so it has a socket for each. A node that gets one for another of its fleet copies the bytes there. See [the choice](../one-url.md).

**Tests.** `clients/js/test/nginx.test.ts` runs the manual's example with Chromium, and `tests/websockets.rs` in `grano-runtime` the passing on. They replace an expected failure that only asked for a warning.
