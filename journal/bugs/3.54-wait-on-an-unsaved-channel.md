# 3.54: a wait on a channel in an `Unsaved` field outlasts its object (open)

**Found by** reading, beside [3.51](3.51-watcher-outlives-its-object.md).

**Cause.** The waiting method keeps its object in memory, and with it the channel's sender, so the channel never closes. 3.51 says why the state is not simply dropped.

**Test.** The expected failure `channel_wait_outlasts_object.rs`.
