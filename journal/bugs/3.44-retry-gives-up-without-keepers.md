# 3.44: a retry gives up while a home waits for its keepers

**Found by** the audit's rule for call keys and logs, on seed 3 and far short of cores.

**How it showed.** Two calls of `grano::retry` ended with `Failed`: "the change was undone, because it could not be saved: an earlier save still waits for the ledger".
A third retry, or a resuming reader, ended with "the ledger changed while it was being read". Nothing was lost or repeated.

**Cause,** by reading. While an earlier save waits, an object is loaded only for reading, and its writes fail at once as `Failed`. `retry` takes a second `Failed` in a row for the method's own error.

**Fix.** `retry` and `Stream::resuming` know those two errors by their text, and go on. A method that returns such an error gives it another text, or a keyed call would have its saved answer asked for all day.

| Option, not built | Why not |
|---|---|
| A mark, as a lost forward has | It changes the protocol. |
| Another kind of error | `Overloaded` says that the method did not run, and `OutcomeUnknown` hides that it was undone. |

**Cost.** Those texts must stay the same between releases.

**Test.** `a_retry_outlasts_an_object_that_is_loaded_only_for_reading`.
