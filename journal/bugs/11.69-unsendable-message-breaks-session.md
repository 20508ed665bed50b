# 11.69: one unsendable message broke its sender's references to other OCapN peers

**Found by** a model testing the clients and connectors.

**How it showed.** A client sent a negative zero one way to one Endo peer. Another then got none of her 50 good messages.

**Cause.** To leave no gap, the proxy broke her session with the endpoint, which holds all foreign objects.

**Fix.** It breaks only that reference, as a facet does when it loses a forward.

**Test.** `another_node_s_unreadable_one_way_message_spares_its_other_references`.
