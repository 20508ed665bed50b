# 2.904: a node that could not save its list was ready all the same

**Found by** a model that read the manual's caveats and the journal.

**How it showed.** With a read-only fleet file it refused each new node and obeyed each retired one, with one warning in its log.

**Cause.** Readiness did not look at changes that had failed.

**Fix.** It is not ready while its list lacks a change that it has heard of, and says why. Taking the change only in memory would undo it at the next start.

**Test.** `a_node_that_cannot_save_a_change_is_not_ready_until_it_can`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** Such a node and its partners are left out of a `fleet restart` until its file is mended.
