# 3.54: a wait on a channel in an `Unsaved` field outlasts its object

**Found by** reading, beside [3.51](3.51-watcher-outlives-its-object.md).

**Cause.** The waiting method keeps its object in memory, and with it the channel's sender, so the channel never closes. 3.51 says why the state is not simply dropped.

| Option | Verdict |
|---|---|
| Drop the state as the object ends | A method that deletes its own object could take no further step. |
| Reset only the `Unsaved` fields | Nothing reaches a field by itself, and a round trip through a save would have to read tables that are deleted. Not built. |
| Drop the method | It may be waiting for another node, and about to send a refund. |
| **Drop the state 5 s after the end, if its type may hold a channel** | Chosen. The channel closes, and the method sees that as any error. |

**Cost.** In such a type, a step that comes over 5 s after the deletion fails. Such an object has one more task from its first method that waits.

**Test.** `a_wait_on_an_unsaved_channel_ends_when_its_object_is_unloaded_or_deleted`.
