# 14.8 A maker's panic, or one unreadable item, lost the items before it

**Found by** a model testing saved state. An iterator panicked at item 50, and its reader got none of the first 49. A model that reviewed the find showed the same for an item that the reader's type cannot hold.

**Cause.** A batch was made and read as a whole, so one item's failure took the batch with it.

**Fix.** The maker catches a panic around each item's making and writing. The reader decodes up to the first unreadable item, and hands out those before it.
Catching in `Stream::new`, as a prototype did, would miss a panic in an item's own serialiser, and would hide a panic from a method that reads its own stream.

**Tests.** The two `no_item_is_missing_before_…` in `api/streams.rs`. `a_failure_is_never_taken_for_the_end` had expected the loss, and now expects the items first.

**The clients had it too,** as a model found by reading: an item that JavaScript or Python cannot hold failed its whole batch. Their readers now keep a list's items up to that one, and `items` gives those first.
The tests are "no item is missing before one that cannot be read", in both languages.
