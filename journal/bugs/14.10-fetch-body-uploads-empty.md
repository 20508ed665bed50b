# 14.10: `me.stream(response.body)` stored an empty file

**Found by** a model testing the fixes of the clients' streams and loops.

**How it showed.** Up to 557 of 2,000 confirmed uploads had 0 bytes.

**Cause.** The reader was taken only at the first read. Node cancels a body that is unlocked when its response is collected, and it then reads as done.

**Fix.** The reader is taken at once. A second `me.stream` of that source throws.

**Test.** "A response's body is not left for Node to cancel".
