# 7.25: a one-way message on a failed fetch vanished

**Found by** a model testing the clients and connectors.

**How it showed.** At a drained node, an OCapN client fetched with no resolver, sent a one-way `append` on the answer and closed. The line was dropped, and the close was clean.

**Cause.** The fix of [7.18](7.18-sends-vanish-after-move.md) watched only known objects. A client hears of a failed answer through its resolver, and this one had none.

**Fix.** If such an answer is a broken reference and has been sent a one-way message, the session is aborted. For one that breaks after the goodbye, see [7.30](7.30-fetch-fails-in-hand-back.md).

**Test.** `a_peer_that_asked_for_no_result_hears_that_its_one_way_message_to_it_was_lost`.
