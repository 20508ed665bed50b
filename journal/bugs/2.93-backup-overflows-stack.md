# 2.93: a backup ended its node if many files went meanwhile

**Found by** a model testing saved data and the ledger.

**How it showed.** 20,000 files in the data folder were deleted during `grano backup`, and the node's stack overflowed.

**Cause.** The fix of 2.89 skipped a file that had gone by calling itself. No release had this bug.

**Fix.** A loop.

**Test.** `a_file_that_has_gone_since_it_was_listed_is_left_out` now skips 100,000.
