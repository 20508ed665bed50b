# 6.9: Bob's ticket opened Alice's facet

**Found by** a model testing the library.

**How it showed.** A facet that held Alice's reference minted itself in an async `&mut self` method. Bob's ticket for that key then reached it. His calls came under her grant, and failed after her revocation.

**Cause.** An object in hand becomes its name's instance unless it holds the sharer's own reference. A busy object cannot be looked into, and was taken to hold nothing. An outright mint also forgot which grants to look for.

**Fix.** A busy object is looked into by the next open, which waits up to 5 s for that. The call's grants count even for an outright mint.

Never taking in what is minted under a grant would be simpler. But a document that is made and shared in one call would then be restored as a second instance, beside the one that its maker holds.

**What is left.** A reference in a `#[trace(skip)]` field cannot be seen.

**Test.** `a_facet_that_mints_itself_is_no_other_holders`, in `crates/grano/tests/durable/facets.rs`.
