# 8.9 Many revocations at once undid a neighbour's write

**Found by** a model testing the guards.

**How it showed.** 500,000 revocations after a restart filled the ledger's queue. Another tenant's append was undone, and his document unloaded.

**Cause.** Saves wait for a place in the queue, but revocations go straight in. Once those had filled it, the queue refused saves that had their place.

**Why its first test stopped showing it.** The revocations used to wait out the ledger's first 18.4 s, and then write all at once. The fix of
[6.2](6.2-refused-ticket-comes-back.md) moved the write ahead of that wait, so they now arrive no faster than a healthy ledger takes them. The cause
was still there for a ledger that is slow, or waits for its keepers.

**Fix.** The queue never refuses a write that has been admitted. Those are bounded by their own 40 MiB. Revocations still do not wait their turn,
because each must be queued before its gate closes. One that finds 64 MiB waiting fails as `Overloaded`, and changes nothing.

**Test.** `revocations_that_fill_the_queue_undo_no_neighbours_write`, in `grano/tests/durable/outages.rs`, cuts the keepers off and revokes until that happens.

**Cost.** The queue can hold 104 MiB instead of 64.
