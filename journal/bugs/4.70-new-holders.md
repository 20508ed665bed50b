# 4.70: a stream of new holders blocks moves and drains

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** An object was handed to 10 or 20 new peers a second, 300 ms away. Drains and moves gave up after 45 s, and refused nearly all of a bystander's one-way messages.

**Cause.** The fix of 4.60 brought it. A hold does not park redemptions. Each adds a session that is awaited for a round trip, and the cut needs an instant with none.

**Fix.** A shut giver's certificate is shut, and so is the export that answers it. Its recipient is [born shut](../shutting-senders.md#who-must-answer), and the cut does not depend on his answer.

**Cost.** Beside such a stream the hold takes 1 s.

**Test.** `a_move_ends_though_its_object_is_handed_to_new_peers_faster_than_they_answer` in `durable/newcomers.rs`.
