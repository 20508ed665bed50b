# 7.16 One-way sends on a dead reference never failed

**Found by** a model testing the core, with a client that streamed appends through a drain.

**How it showed.** 1,414 sends returned `Ok`, and 142 arrived. They went on so after `broken()` had completed.

**Cause.** A closed gate ends an export and not its session, and a send looked only at the session. The host dropped the messages in silence, since it sent Gone only after a Watch.

**Fix.** A one-way message that arrives for a dead export counts as a Watch. Gone now names the session and the object, so the holder can find its import with no watcher. It keeps the error there, and later sends and `Ref::failure` give it.

**Cost.** Gone is longer, in protocol 5. Each one-way message through a gate has that gate looked at on arrival too.

**What remains.** The sends of that round trip are lost unheard, as in any break. A call that fails does not mark the reference: the first send after it does.

**Test.** `one_way_sends_to_a_dead_export_begin_to_fail`, in `grano-sim/tests/races/gates.rs`.
