# 14.921: a retried upload stored only a file's tail, and succeeded

**Found by** a model testing the clients and connectors.

**How it showed.** `retry` made a new stream of one open source. After a move, the share held 1 MB of 2.6.

**Cause.** A source was marked only once it had been closed or had failed, and not when it was half read or had ended.

**Fix.** A stream claims its source at the first read, and a repeated upload must begin as it did before. See `../streams-own-their-sources.md`, which also has the cost.

**Tests.** `sources.test.ts` and `test_sources.py`.
