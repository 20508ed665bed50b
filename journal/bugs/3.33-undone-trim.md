# 3.33: an undone `forget_before` ends a log's readers

**Found by** a model testing saved state, posts and streams.

**How it showed.** A method trimmed a log and panicked. A slow reader was then told that item 23 had been forgotten, though the log still began at 1.

**Cause.** `Log::forget_before` changes what readers see before the save. Pushes are shown only after it.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/undone_trim_ends_reader.rs`.
