# 7.901: a recipient overtakes his giver across a facet's targets

**Found by** a model's seeded programs for facets, and shown by one testing the clients.

**How it showed.** Alice wrote through a facet to a busy pad, and handed the facet to Bob. His line to a second pad started first.

**Cause.** His message followed hers at the facet. But each reference has its own trail of forwards, and nothing tied his to hers.

**Fix.** A facet notes each hand-off whose giver may have forwards that have not started, and passes such notes on with the facet. The recipient's forwards wait for those as for his own. The mailbox's record of hand-offs would not do, since it is kept for each worker and only while messages are queued.

**Test.** `no_recipient_of_a_facet_overtakes_his_giver_at_another_target`.

**Cost.** A look-up for each hand-off on a node that has a facet, and a flush before a recipient's first forward while his giver has any under way. All callers on the facet's own node count as one recipient.

**Still open:** a giver on the facet's own node. Those count as one sender too. To have each recipient follow all of them would make a busy target wait for strangers' messages to itself, whenever it was passed the facet. Telling them apart needs the reference itself wherever a link exports it.
