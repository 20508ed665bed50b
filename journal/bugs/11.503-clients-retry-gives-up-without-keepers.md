# 11.503: a client's `retry` gave up while a home waited for its keepers

**Found by** a model, by reading. It was never released.

**Cause.** It is [3.44](3.44-retry-gives-up-without-keepers.md) again. The clients' copies of `retry` and `resuming` did not know the two errors that Rust's waits out.

**Fix.** The core tells them, as `awaitsKeepers` or `awaits_keepers`, so the texts are still in one place.

**Test.** "A retry outlasts a home that waits for its keepers", in each client. An object of the client's stands in for the home, and fails with one of those texts.
