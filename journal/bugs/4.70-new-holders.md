# 4.70: a stream of new holders blocks moves and drains

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** An object was handed to 10 or 20 new peers a second, 300 ms away. Drains and moves gave up after 45 s, and refused nearly all of a bystander's one-way messages.

**Cause.** The fix of 4.60 brought it. By reading, a hold does not park redemptions. Each adds a session that is awaited for a round trip, and the cut needs an instant with none.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/new_holders_block_move.rs`.
