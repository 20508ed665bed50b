# 3.1172: a repeat with a set inside a serde value was refused

**Found by** a model testing posts and moves, as it tried the fix of 5.920.

**How it showed.** A keyed call was repeated with a set in another order, inside a `#[data(serde)]` argument. It was `Invalid`, though the first had run.

**Cause.** Only grano's own reader marked sets.

**Fix.** Serde's decoder marks them too, by [the same function](3.1171-reordered-queue-passes-for-a-repeat.md). Serde shows a set only by the type that its visitor makes.

**Test.** `order_matters_for_each_type_that_keeps_it_whoever_reads_it`.

**Still open.** Serde reads a `Buffered` value into a buffer of its own first, so its sets are not seen, and nor is another crate's own kind of set. `buffered_set_is_no_repeat.rs` shows it.
To rotate each list and read the value again would show them all, but costs a reading for each list of every keyed call.
