# 11.76: pages never return after their proxy restarts

**Found by** a model that restarted nginx under 1,000 pages, with an RSA-4096 key on one core. In 45 s they dialled 8,666 times, and none got in. The node was idle.

**Cause.** A page closes a socket that has been opening for 1 to 8 s, and dials again at once. Once the proxy's queue is longer than that, it serves only abandoned handshakes.

**Fix.** Those closes guard against hung nodes, so they stay. But a URL's patience now doubles with each miss, up to a minute. In one run of the same storm, 474 pages never broke, 968 were in after 45 s, and all 1,000 after 60 s, with 8,216 dials. With no closes at all it had taken 30 s. It has not been run in real browsers. That was too slow for a page that dials several URLs: see [11.722](11.722-pages-return-slowly.md).

**Test.** "patience outlasts a proxy's queue" in `handshakes.test.ts`, which fails without the fix.
