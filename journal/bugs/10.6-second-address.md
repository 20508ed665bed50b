# 10.6: a node that listened on a second address dialled from the first

**Found by** a model testing networks.

**How it showed.** The network passed only the address that Bob's node listened on. It answered calls, and could redeem no hand-off.

**Cause.** A node that was bound to one address dialled from a wildcard socket, in case that address had no route. The kernel then chose the machine's first.

**Fix.** Datagrams leave from the listening address, unless it is too local for the target. That alone would strand a node that listens on one network and dials another. So TCP starts from the kernel's choice, and changes source after each failure.

**Cost.** Such a node's links to the other network now go over TCP, after 250 ms.

**Tests.** `a_node_dials_from_the_address_that_it_listens_on`, and for that other case `a_node_whose_own_address_leads_nowhere_dials_from_another`, in `grano/tests/links/routes.rs`.
