# 6.9: Bob's ticket opened Alice's facet

**Found by** a model testing the library.

**How it showed.** A facet that held Alice's reference minted itself in an async `&mut self` method. Bob's ticket for that key then reached it. His calls came under her grant, and failed after her revocation.

**Cause.** An object in hand becomes its name's instance unless it holds the sharer's own reference. A busy object cannot be looked into, and was taken to hold nothing. An outright mint also forgot which grants to look for.

**Fix.** A busy object is looked into by the next open, which waits up to 5 s for that. The call's grants count even for an outright mint.

Never taking in what is minted under a grant would be simpler. But a document that is made and shared in one call would then be restored as a second instance, beside the one that its maker holds.

A reference in a `#[trace(skip)]` field cannot be seen, and one in a part of the object may belong to either. Both guesses are unsafe, so the derive now reports that it skipped a field, and such a mint fails as `Invalid`.
If the object was busy, the opens fail for as long as it lives. Asking the compiler whether the skipped type holds a reference would refuse less, but it cannot see into a closure.

**Cost.** A shared call cannot use `mint_for` to give a restorable object with a skipped field its key. It must mint by key, and open that.

**Tests.** `a_facet_that_mints_itself_is_no_other_holders` and `a_facet_that_may_hide_the_sharers_reference`, in `crates/grano/tests/durable/facets.rs`.
