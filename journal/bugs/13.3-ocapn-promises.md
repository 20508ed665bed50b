# 13.3: four promises that OCapN takes back (partly fixed)

**Found by** a model that compared the documents with the brief.

**How it showed.** A call that waited behind a slow method ran seconds after its session's abort. Writes reached a foreign object after `revoke` had returned. The documents also admitted that a certificate pins nothing at first, and that one object can have two identities.

## A call after a break

**Cause.** Once a session had passed a message on, nothing tied the two together.

**Fix.** Each session is a `Party` in the vat, and numbers its messages. Its end sets a cut, which is checked as a message starts or leaves for another node. So what runs is always a prefix. A gate on the session was considered first, but `this()` would have carried it into every reference that a method keeps.

A plain cut would lose the last sends of every client that writes and then closes, and undo the fix of 4.6. So a goodbye is treated like a native `shutdown()`: its one-way messages still start, with the calls ahead of them. The cost: a client that just exits, or loses its connection, loses what had not started.

**What no fix can reach.** A caller sees a break when its own connection fails or its own timer fires. The host hears of neither, and in a partition cannot. To start nothing after that moment, it would need to know how long the caller will wait, and the caller would have to wait that out. That is a lease, and OCapN has none: a foreign caller breaks its references whenever it likes, and a foreign host runs what it has read. grano can only stop when it knows. A one-way message that has left for a third node is not called back either.

## Messages after a revocation

**Cause.** A revocation waited only until a message had reached the proxy. A one-way message that waited there for room was sent later, however late.

**Fix.** The proxy drops whatever loses its access while it waits. For what it has sent, the revocation waits until a ping behind that has come back, which for Endo means that it has been dispatched. The cost: `revoke` takes a round trip to such a host, and at most half a lease.

**What no fix can reach.** Bytes in a paused host's socket are read whenever it resumes, and it knows of no gate. Closing the connection does not take them back. The only other choice is a `revoke` that waits for ever, at the will of whoever is being revoked.

## A certificate pins nothing at first

An OCapN certificate holds a gift's number, and no object. The gifter makes it alone, and the exporter first learns of it, and of which object it means, from the deposit. Until then the gifter's own reference keeps the object, since her release follows her deposit on one stream. If her session breaks first, nobody can ever say what the certificate meant, so there is nothing to pin. The recipient gets an error. As gifter, grano now keeps a clean stop waiting for its deposits.

## Two identities

OCapN names an object by its position in one session, and has no operation that compares two. Proving that two sessions have one peer, by a hand-off from one to the other, would mend only that pair: not an object that comes again after a reconnection, or both directly and through a relay. Treating a caller's claim as proof would let anyone pass for any peer.

**Tests.** `nothing_starts_after_a_break`, `after_a_goodbye_only_one_way_messages_and_the_calls_ahead_of_them_start` and `a_one_way_message_on_a_result_outlasts_a_goodbye` in `crates/grano-ocapn/src/tests/ends.rs`, and `a_revocation_waits_until_a_foreign_host_has_read_what_passed_it` in `tests/slow_hosts.rs`. The expected failure now cuts the path before the client leaves.
