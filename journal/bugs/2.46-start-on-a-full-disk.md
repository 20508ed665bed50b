# 2.46 A start on a full disk exited with 1

**Found by** a model testing the operator's tools.

**How it showed.** The manual gives 74 for a ledger's disk that cannot be used. A node that met that while starting exited with 1.

**Cause.** Of the library's errors at a start, only a busy port was told from the rest.

**Fix.** So is any that the operating system reported.

**Test.** `a_start_on_a_disk_that_takes_no_more_exits_as_for_any_unusable_disk`, in `grano-cli/tests/cli/shortages.rs`.
