# 14.501: a stream lost the items before one that was too large

**Found by** a model that staged each kind of ending behind a pushed item whose packet was lost.

**How it showed.** Two small items and then one of 65 MiB gave the reader `Failed`, and neither of the two. The manual says that no item is missing before an error.

**Cause.** Only the reply's size was checked, so the whole batch failed. Its Fail could also pass items that had been pushed, since the maker did not know that it was failing.

**Fix.** Each item is checked as it joins its batch, and one that does not fit is the stream's error, as a panic is.

**Tests.** `no_item_is_missing_before_one_that_is_too_large` and `nothing_passes_an_item_whose_packet_was_lost`.

**Left.** A batch still fails whole if its host has no memory left for replies, or its reader may hold no more references. She then has an error, and the items up to some earlier one.
