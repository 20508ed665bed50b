# 11.922: a reply that had failed counted none of its lost messages

**Found by** a model testing the suspects.

**How it showed.** Five messages were sent on an `open` that then failed. `flush` and `broken` said that none was lost.

**Cause.** A reply dropped the core's reference to its result as it ended, and from then on threw its own error.

**Fix.** A reply that ends with no reference keeps the core's broken one, and makes one if it had none. Everything but a call or a hand-over uses that, so the answer no longer depends on whether the failure had come.

**Test.** "A reply that has failed counts its messages", in `losses.test.ts` and `test_losses.py`.
