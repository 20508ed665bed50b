# 3.44: a retry gives up while a home waits for its keepers

**Found by** the audit's rule for call keys and logs, on seed 3 and far short of cores.

**How it showed.** Two calls of `grano::retry` ended with `Failed`: "the change was undone, because it could not be saved: an earlier save still waits for the ledger".
A third retry, or a resuming reader, ended with "the ledger changed while it was being read". Nothing was lost or repeated.

**Cause,** by reading. While an earlier save waits, an object is loaded only for reading, and its writes fail at once as `Failed`. `retry` takes a second `Failed` in a row for the method's own error.

**It is open.** No fix was tried. Those errors need a mark that says to try again, as a lost forward's has.
Its expected failure is `grano-known-issues/examples/case/cases/retry_gives_up_on_waiting_home.rs`.
