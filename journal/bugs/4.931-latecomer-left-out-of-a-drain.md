# 4.931: a tenant that came during a drain was left out of it

**Found by** a model testing references that follow.

**How it showed.** A tenant was moved to a node whose drain was waiting. A bot that was handed her document then read it without its giver's last line, and messages to her other objects were lost.

**Cause.** The drain listed its tenants once. The latecomer's senders were never shut and the hold's rules skipped her, but a second list gave her holders passes.

**Fix.** A drain waits for the moves that are past their copy, lists its tenants, and refuses every later arrival and departure. A ready copy whose source is silent for 3 s stays unserved until the drain is over. Having the drain take latecomers in would need each of its steps to begin again.

**Test.** Both tests of a drain in `crates/grano/tests/durable/following/latecomers.rs` fail without the fix. One begins a drain at each step of a move, at both ends.

**Cost.** `tenant add` and `tenant move` fail during a drain, and a drain can wait for a move.
