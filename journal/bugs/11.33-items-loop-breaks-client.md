# 11.33: the manual's `items` loop broke all the client's references

**Found by** a model testing the clients and connectors.

**How it showed.** A loop over 750 lines, at 20 ms each, lost every one-way message that it sent.

**Cause.** `items` gave a whole batch with no real wait. The model that fixed it found the same with many replies that come together, and with replies that have come before they are awaited.

**Fix.** Each item and each reply goes through `Pace`: see [clients count time](../clients-count-time.md).

**Tests.** `loops.ts`, in Node and in Chromium, and `test_loops.py`, each with all three cases.
