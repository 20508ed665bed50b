# 11.722: pages returned too slowly after their proxy restarted

**Found by** running the storm of [11.76](11.76-pages-never-return.md) again at `b77a61c1`, on ten cores: 1,000 pages, three nodes with a path each, and 8.5 s of TLS for nginx's one core.
222 pages never broke. No other was back after 45 s, and 394 were in after 60 s, with 11,185 dials. The proxy was full throughout, and the node idle.

**Cause.** Each URL had its own patience, which doubled with its own misses. A page that is out dials its home and both keepers, and the least patient of them closed the others' handshakes.
So each doubling cost the proxy three abandoned handshakes for each page, and its queue grew faster than the patience did.

**Fix.** A page cannot tell a hung node from a long queue, so each URL still gets one early turn. A URL that has missed it waits by the misses of the whole page, four times longer for each: 4 s, 16 s, then a minute.
A handshake of under a second shows that there is no queue, and puts the count back to one. A socket that is closed before its turn counts as no miss.

`storm.test.ts` models 100 pages and a proxy that works in order, on a fake clock. These are the times until the last page has its home, and the dials for each page, where keepers are asked after 0.5 s:

| The proxy's work for one handshake of each page | 4 s | 8.5 s | 15 s |
|---|---|---|---|
| Before | 28.8 s, 7.8 | 115 s, 14.4 | not in 300 s, 21.8 |
| Each URL counts the misses since its own first, fourfold | 18.6 s, 5.3 | 45 s, 6.2 | 125 s, 8.6 |
| One count for the page, fourfold (kept) | 13.6 s, 4.0 | 31 s, 4.5 | 58 s, 4.7 |

The second failed because the URL that had just missed was the least patient, and closed the rest.

The real storm was run on eight cores that builds and other tests were also using, so nginx often had only part of its core. It passes only if all 1,000 are back in 60 s.

| Client | nginx's CPU in 60 s | In after 45 s | After 60 s | Dials |
|---|---|---|---|---|
| Before | 52 s, always busy | 138, who never broke | 138 | 11,243 |
| `9e38b14d` | 39 s | 997 | 1,000 | 5,836 |
| The same | 31 s | 427 | **974** | 5,959 |
| The same | 32 s | 614 | **985** | 5,918 |
| The same | 38 s in 45 s | 1,000 | | 6,052 |

So it passed twice in four, both times when nginx had most of its core, and stays listed. On eight idle cores all 1,000 were in after 45 s, in one run. In two earlier tries on the crowded machine, at `c88502d9`, the pages had not all started within two minutes.

**The cost.** A hung home alone delays a keeper by one turn, as before. If the proxy is silent at the same time, the home may get the long turn.
In the model, after a pause of up to a minute, a keeper was reached within 16 s before. Now, with two keepers, it is reached at once after a pause of up to 16 s, but 78 s after a longer one began. With one keeper it takes up to 15 s.
At `c88502d9` the home got that turn sooner, because the last keeper's handshake was closed after 8 s whoever waited. Now only those who wait close it.
An HTTP request to the keeper's URL could tell the two cases apart, since browsers do not queue it behind WebSockets. That was not tried: it costs the proxy another handshake, and a page's policy may forbid it.

**Tests.** Four of the six storms in `storm.test.ts` fail without the fix, and its other tests bound the way to a keeper. The storm has not been run in real browsers.
