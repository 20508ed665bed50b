# Open, send and `shutdown()` lost the send

Models testing the core, and recording a cluster, found it: up to half of a short client's accepted sends never arrived.

With keepers and no link yet, `open` returns a local promise while it looks for the host. A leaving node counted only messages on other nodes' promises, so it ended its links under the search.
The promises of `open` now count, and pass that on to the promises of calls that wait on them. While such a message waits, a leaving node may still dial and call a root, and stays even if it has no link.

`sends_on_a_ticket_that_is_still_being_opened_arrive` shows it, also for a send on a piped call's result and with the home drained.

A model testing this fix lost such a send on its own node, behind a restore that took over 4 s. A send on the result of any call within the node now counts as accepted work:
`a_send_on_the_result_of_a_slow_call_within_the_node_arrives`.

I first meant to wait for the search before leaving. That needs a second limit for silent nodes, which leaving has already.
