# 5.59: a good argument with an infinity was refused

**Found by** a model reading the journal for faults that the README did not list.

**How it showed.** A value that serde reads had an infinite `f32`, and 1e300 in a field that its type ignores. It was refused as not fitting an `f32`.

**Cause.** Serde narrows buffered numbers out of sight. grano inferred that from a wide number's going and an infinity's being there.

**Fix.** Before it refuses, it reads the input again with every wide number narrowed. If as many infinities come, none was made by narrowing.

**Test.** `one_that_is_ignored_does_not_refuse_a_true_infinity`.
