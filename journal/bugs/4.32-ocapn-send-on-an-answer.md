# 4.32 A stop or a drain dropped OCapN one-way messages that were piped on a result

**Found by** a model testing the clients.

**How it showed.** A client queued a call, and 20 one-way messages on its `desc:answer`, and closed cleanly. After a drain or a SIGTERM all 20 were lost in about one round of six.

**Cause.** The endpoint's promise for an answer was a plain one, which nothing waits for. The session settles it a moment after the method has ended, and the work looked finished in that gap.

**Fix.** It counts as the promise of a call within the node.

**Test.** `a_stop_waits_for_an_answer_on_which_the_other_side_has_sent`, in grano-ocapn's `stops`.

**Cost.** A one-way message on the result of a long poll holds up a stop for 40 s, and a move for 4.
