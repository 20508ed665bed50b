# 9.4: a stranger made a node dial

**Found by** two models, testing OCapN clients and guards.

**How it showed.** A caller with no Swiss number put a certificate of her own in a call that was refused. The node sent `GET` to the URL in it. On the native wire, a client advertised another's address, presented a revoked ticket and died, and the node dialled that address for the rest of the lease.

**Cause.** Arguments are decoded even for a refused call, to count their references, and decoding redeemed certificates. A silent link was redialled whoever had begun it.

**Fix.** A certificate waits until its session is admitted: we chose the peer, or it has fetched or withdrawn something. It waits rather than fails, because a call may be piped on a fetch. "Holds an export" would not do, since a stranger can get one by depositing her own object in one session and withdrawing it in another. So her gifts wait in the same way.

A native link is dialled only if something here has asked for it, or the other side holds an export or a gate. The cost: a client that is still opening its first ticket must reconnect by itself.

A holder could also fill the room for look-ups, with certificates that name hosts whose name server never answers. Each look-up is now charged to the link that gave the name, which gets a fifth of the room that is left. The last quarter is kept for the program's own dials.
The cost is that one giver's many new names resolve a few at a time. A party with hundreds of node keys, each holding something, can still delay other givers' names, but not the program's or the operator's.
The first version of that test hung, since each of its hosts waited 30 s for its own name at the start.

**Tests.** `a_giver_whose_names_never_resolve_leaves_room_for_the_node_and_for_other_givers` in `crates/grano/tests/links/names.rs`, `a_certificate_is_redeemed_only_once_its_gifter_has_fetched_something` in `crates/grano-ocapn/src/tests/strangers.rs`, and `a_silent_node_is_dialled_back_only_if_it_holds_something` in `crates/grano-runtime/src/tests/connections.rs`.
