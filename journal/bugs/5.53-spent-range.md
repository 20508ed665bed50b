# 5.53 A spent `RangeInclusive` came back with its last item

**Found by** a model testing saved state. An object handed out `101..=103` by `next()`. After a restart it gave 103 again.

**Cause.** Only the two ends were written, and not the private flag that says that the last item has been given.

**Fix.** Such a range is refused, in saves and in calls, with an error that names `start..end`. `end_bound()` shows the flag. Nothing can set it for a generic type, so it could not be restored.

**Cost.** A method that takes the last item of a saved `start..=end` fails, and is undone. A spent range that an earlier release saved cannot be told from one with an item left.

**Test.** `a_spent_range_is_refused_since_it_would_come_back_with_its_last_item`, in `api/values.rs`.
