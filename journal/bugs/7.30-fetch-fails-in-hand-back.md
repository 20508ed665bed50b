# 7.30: a fetch in a hand-back failed with the wrong error, and its one-way message vanished

**Found by** a model testing the clients.

**How it showed.** During an undrain, an OCapN fetch at the keeper failed with `Failed`, where the manual says "not delivered". If it had no resolver, an `append` on its answer was dropped, and the session's goodbye got a clean close.

**Cause.** The open waited while the keeper gave its tenant up, and a removed neighbour's late reply is withheld as `Failed`. Only a break was [told](7.25-send-on-failed-answer.md), and only one that came before the goodbye.

**Fix.** An open whose host has left the node meanwhile is not delivered. `Peer::open` on that node had the same mistake, and now searches on.
The reply to a goodbye waits for the answers that have one-way messages on them, and is an abort if one fails. That includes those with a resolver, which is told nothing after a goodbye.

**Not changed.** Other calls to a removed neighbour still fail with `Failed`, as after a revocation.

**Cost.** That reply can take up to 5 s. An answer that fails later still cannot be told.

**Tests.** `an_open_whose_host_leaves_its_node_meanwhile_is_not_delivered` and `a_goodbye_is_answered_once_the_results_that_have_one_way_messages_are_known`.
