# 7.261: a promise that resolved while it was being sent gave a reference that never worked

**Found by** CI at 86b401ae, in one full run of three. grano-vat's `threads` test `order_holds_while_other_threads_resolve_a_chain_of_promises` got `Refused("no such export in this session")`.

**The cause.** `describe` followed a reference to its end, and then asked that end for its object, which follows it again. If another thread resolved the promise between the two, it was described as an object but exported as a promise.
Its recipient then had an ordinary import, and every message on it was refused. Our first guess, a message that had been left for a link's owner and ran after its import's release, was wrong: a waiting message holds its import.

**The fix** looks once. The promise goes as a promise, and its resolution follows.

**The test** is `a_promise_that_resolves_while_it_is_described_goes_as_a_promise`, which stages the moment and fails without the fix. Racing for it did not work: 1,800 rounds with 64 copies of one promise in each message never hit the gap, which is a few instructions wide.
