# 8.7 One write during the keepers' outage shut out the object's readers

**Found by** a model testing the guards.

**How it showed.** With `takeover` off and both keepers down, an append gave up after 30 s. No open of that document worked after that.

**Cause.** A save that is given up on unloads its object, but stays in the ledger's queue and may yet commit. The next load waited for it, without bound.

**Fix.** After 3 s the load reads what has committed, through a copy of the term that cannot write and that reads only while the records do not change.
That instance serves readers until the queue moves. It is then closed, before anybody can load the newer state. A write to it is undone at once, and unloads it.
If a large save had been sealed and not finished, that load reads the rest from the save's log, and writes nothing.

**Open.** An object whose type has gained a field still cannot be read until the keepers return, and `migration_waits_for_keepers.rs` shows it. Its default may be made up at each load, and nothing can tell
whether a reply shows it. Loading twice does not find a clock's seconds or a process's id, and one blank does not rule out a random `bool`. So answering before the save would bring back [5.8](5.8-made-up-defaults.md), a wrong answer.

**Rejected.** Keeping the old instance: its memory has the unsaved change. Withdrawing the save: it may be in Raft's log already.

**Test.** `readers_are_served_while_an_unloaded_objects_save_waits`, in `grano/tests/durable/outages.rs`. For a large save, `a_large_save_that_is_cut_short_at_any_write_loads_whole_or_not_at_all`, in `grano/src/durable/state/redo.rs`.

**Cost.** Those readers open the ticket again after each refused write, and when the keepers return. Reads still wait behind the first write until it gives up.
