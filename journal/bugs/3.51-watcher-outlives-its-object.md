# 3.51: a method that watched a deleted or unloaded object waited for ever

**Found by** a model testing `Watch`, before its release.

**How it showed.** A long poll awaited `changed()`. Its object was deleted, or was unloaded because another call's change was too large to save. After 100 s the poll had no answer, while a new instance went on changing.

**Cause.** A watcher failed only when its `Watch` was dropped. The waiting method kept the object in memory, and with it the `Watch`.

**Fix.** A watcher that a saved object's method makes also waits for that object's gate to end.

**Rejected.** Dropping the state at that moment, as for an object that has made a promise, would also end a wait on a channel in an `Unsaved` field. But a deletion lets running methods take their remaining steps, and those need the state.

**Cost.** Each wait watches one gate.

**Test.** `a_method_that_watches_fails_when_its_object_is_unloaded_or_deleted`.
