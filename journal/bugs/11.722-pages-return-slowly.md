# 11.722: pages return too slowly after their proxy restarts

**Open.** The storm of [11.76](11.76-pages-never-return.md) was run again at `b77a61c1`, on ten cores: 1,000 pages, three nodes with a path each, and 8.5 s of TLS for nginx's one core.
222 pages never broke. No other was back after 45 s, and 394 were in after 60 s, with 11,185 dials. The proxy was full throughout, and the node idle.

**Likely cause.** `patience` in `handshakes.ts` doubles with the misses of one URL. A page dials its home and both keepers, which take turns to close each other, so reaching 16 s takes about 3 × 15 s.
