# 11.32: a burst to a hosted method broke all the client's references

**Found by** a model testing the clients and connectors.

**How it showed.** Of 300 one-way messages to a method of 50 ms, the last 100 never ran, in either language.

**Cause.** A turn ran 1,024 jobs however long they took, and sent heartbeats only afterwards.

**Fix.** A turn starts no job after 10 ms: see [clients count time](../clients-count-time.md).

**Tests.** `loops.ts`, in Node and in Chromium, and `test_loops.py`: "a burst to a hosted method".
