# 5.38 A wide number that is read by hand can be refused (open)

**Found by** a model testing the fix of [5.37](5.37-good-number-refused.md). It is the rest of that, and 0.3.0 does not have it.

**How it shows.** An untagged enum has a variant with an `f32`, and one that reads an `f64` through `deserialize_with`. `1e300` in the latter is `Invalid` as an argument, and `Failed` as a result.

**Cause**, from reading. Such a reader takes the stand-in for text, and fails with an error of its own, so it is not counted as a taker of the number.

**What was weighed.** Checking only values whose plain reading met no fault would end this, and let every later untagged variant overflow again. That was not built.
The check stays, since a refusal is loud, and infinity is a wrong answer.

**Test.** The expected failure `good_float_refused.rs`.
