# 11.902: a stranger's reference made a client or a node dial its private network

**Found by** a model reading the manual for the faults that it admits.

**How it showed.** Node and Python clients, and nodes with a private address under `dial = "auto"`, sent handshakes to any private or loopback address that a reference named.

**Cause.** The policy looked only at the address, and not at who had named it.

**Fix.** Each link notes how far inside its node has shown itself to be: public, private or loopback. Each hint keeps the most that any of its givers has shown, and the program's own tickets have all. A dialler skips an address that is further inside than its hint.

One mark for the whole link would be smaller. But a stranger who named a private node first would then keep its owner's ticket from opening, and one who named it second would borrow that ticket's reach.

A proxy or a relay lends its own address to those behind it, as it does for the quotas. A page cannot see addresses, so its browser's rules apply.

**Test.** `crates/grano-client/tests/hand_off/reach.rs`, in a network of its own.

**Cost.** Nine bytes for each link. A node that is reached at a public address can no longer hand over an object whose host has only a private one, unless the receiver is already linked to that host, lists it in its fleet, or has `dial = "anywhere"`.
