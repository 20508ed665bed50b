# 5.920: an identical keyed call was refused as another

**Found by** a model using the manual as a newcomer would.

**How it showed.** A method passed a keyed call with a `HashMap` on twice, and the second was `Invalid`, though the first had run.

**Cause.** The print hashed maps and sets in the order of the wire, and the key's own spelling too.

**Fix.** The print sorts maps, and the lists that the method read as sets, and leaves its own key out. The reader notes where those are. Hashing the decoded values instead would have changed the print with every new field, and writing sets in order would have cost every call. Receipts of earlier formats are still compared as they were made.

**Tests.** `a_repeat_may_have_its_maps_and_sets_in_any_order_but_not_its_lists`, `one_may_come_directly_after_a_method_has_passed_the_first_on`, and `released/owed.rs` for old receipts.

**Cost.** Two calls with one key that differ only in the order of an `IndexMap` count as the same.
