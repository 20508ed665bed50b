# 3.33: an undone `forget_before` ends a log's readers

**Found by** a model testing saved state, posts and streams.

**How it showed.** A method trimmed a log and panicked. A slow reader was then told that item 23 had been forgotten, though the log still began at 1.

**Cause.** `Log::forget_before` changes what readers see before the save. Pushes are shown only after it.

**Fix.** Pushes and trims reach readers in one way, as a reply that the save holds back.

**Test.** `a_trim_that_a_panic_undoes_takes_nothing_from_a_reader`.
