# 2.923: a restored node never caught up with the fleet

**Found by** a model testing the operator's tools.

**How it showed.** Restored beside an older list, it listed a retired node for good, and refused a new one.

**Cause.** A backup holds the history of changes but not the list, so nothing was news.

**Fix.** A restore drops that history, and the node hears each change again. Tying the history to the list's fingerprint would undo the operator's edits.

**Test.** `a_node_that_is_restored_beside_an_old_list_catches_up`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** None.
