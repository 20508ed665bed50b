# 10.7: a dead reference kept its object in memory

**Fixed for every holder but the object's own host.** Found by a model writing programs as a user would.

**How it showed.** Alice keeps a reference after its revocation. Ten minutes later the host still had the object, which nothing else held.

**Cause.** A closed gate stops messages, but the export behind it still counted the object. Closing visits sets of gates and not references, which is what makes it cheap.

**Fix.** Every 5 s a link looks at the sets of gates that its exports are behind, and is swept if any is dead or there are over 16. Sweeping always woke idle nodes. An export that has been dead for a lease and a certificate's life gets an empty object with the same identity and gates, so it still fails and compares as it did.
Until then it may be on its way back to be restored. Mailboxes go by that identity, so a message to the empty object is refused on arrival.

**Cost.** The sweep reads every export of such a link, 2,048 in a slice. The empty object counts among its peer's objects. A dead reference that comes back later than that is not restored.

**Tests.** `a_dead_reference_keeps_its_identity_and_its_error_but_not_its_object`, and `another_peers_object_is_itself_until_the_share_ends`, which had been reversed to accept the bug and is strict again.

**Over OCapN.** A session looks at its exports and answers every half lease, and gives the dead ones the same empty object. That reads them all. The test is `a_revoked_reference_keeps_its_error_but_not_its_object`.

**For a neighbour.** A reference on the object's own node points straight at it, and making that pointer severable would put a lock or a count on every local call.
The cycle collector cannot help, since the holder may be a task, which it does not see into. So the node now lists each reference with gates as it passes to a neighbour, weakly, and looks at the list every 5 s.
If an object's whole count is made of listed references that have long been dead, its state is taken out, as the collector would do. Its host may get it back from a ticket at that very moment, so the count is read again under the collector's lock.
A call pays nothing. Passing such a reference pays a lock and a push. The test is `a_neighbours_dead_references_keep_no_object_and_a_live_one_does`.

**What is left.** A dead reference that the host itself holds keeps the host's own object, as any of its values would. Listing those too would put that lock on every share, and no other tenant can cause it.
