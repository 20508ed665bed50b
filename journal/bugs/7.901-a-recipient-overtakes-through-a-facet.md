# 7.901: a recipient overtakes his giver across a facet's targets

**Found by** a model's seeded programs for facets, and shown by one testing the clients.

**How it showed.** Alice wrote through a facet to a busy pad, and handed the facet to Bob. His line to a second pad started first.

**Cause.** His message followed hers at the facet. But each reference has its own trail of forwards, and nothing tied his to hers.

**Fix.** A facet notes each hand-off whose giver may have forwards that have not started, and passes such notes on with the facet. The recipient's forwards wait for those as for his own. The mailbox's record of hand-offs would not do, since it is kept for each worker and only while messages are queued.

**Test.** `no_recipient_of_a_facet_overtakes_his_giver_at_another_target`.

**Cost.** A look-up for each hand-off on a node that has a facet, and a flush before a recipient's first forward while his giver has any under way. What comes from another node is noted for all callers on the facet's own.

## A giver on the facet's own node

At first those counted as one sender, whom nobody followed. To follow them all would have made a busy target wait for strangers' messages to itself, whenever it was passed the facet.

The reference itself is not needed to tell them apart. A giver on another node is known by her session, which is a pair of peers, and her peer will do here too. A trail notes the peer that has sent its messages, a link says which peer is exporting the facet, and a peer that is passed it says who held it. What an outer facet or a relay sends for others is nobody's.

**Test.** `nor_one_on_the_facets_own_node_whose_other_neighbours_do_not_wait`, with a neighbour and with the host as the giver.

**Cost.** Whoever fetches a facet now follows its host's own earlier forwards. While a peer of its node has any under way, each hand-off from there looks through the facet's trails.
