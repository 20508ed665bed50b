# 14.501: a stream lost the items before one that was too large

**Found by** a model that staged each kind of ending behind a pushed item whose packet was lost.

**How it showed.** Two small items and then one of 65 MiB gave the reader `Failed`, and neither of the two. The manual says that no item is missing before an error.

**Cause.** Only the reply's size was checked, so the whole batch failed. Its Fail could also pass items that had been pushed, since the maker did not know that it was failing.

**Fix.** Each item is checked as it joins its batch, and one that does not fit is the stream's error, as a panic is.

**Tests.** `no_item_is_missing_before_one_that_is_too_large` and `nothing_passes_an_item_whose_packet_was_lost`.

**A reply that failed whole**, for a quota or for memory, still let a reader who left `seen` out go on to a clean end, 44 items short. A model showed that on real processes.
A hook where the host refuses a reply would have missed a timeout in flight, a facet's node and a certificate that fails. So a missing `seen` now counts as 0, and such a reader's second call is `Invalid`. That breaks programs that call a bare `next()` in a loop, loudly. The test is `any_client_reads_one_by_calling_next_once_at_a_time`.
