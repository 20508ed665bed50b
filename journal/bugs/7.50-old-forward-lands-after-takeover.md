# 7.50: a deposed home's forward landed on top of a newer write

**Found by** a model testing a cluster under faults.

**How it showed.** A saved facet's home was cut off while the forward of Alice's write 2 was on its way to a fourth node. A keeper took over, and her write 1000 by the same ticket was confirmed. When the path healed, the journal became 1, 1000, 2.

**Cause.** The order between a caller's sessions rested on one node's queue to the target, and the keeper has another. The old forward could still start, because the gates that the target's host holds outlast their silent maker by more than the 5 s after which a keeper serves.

**Fix.** A tenant that has come from another node forwards nothing until the gates that were lent there must have closed, as a revocation waits. That is after a takeover, and after a hand-over or a move whose holders did not confirm the closing. Waiting forwards then go in the order in which they came.
A forward to an object that has come with the facet does not wait, and nor does any after a restart with no takeover, or if no gate had been lent lately.

**Not tried.** The keeper could ask the target's host to close its home's gates, which would take one round trip. That host would need to check that the keeper speaks for those gates, and they carry no ledger's name or term.

**Cost.** After a takeover, such forwards wait for up to 18.4 s, with their callers' later messages. A hand-back in that time starts the wait again.

**Test.** `no_forward_by_a_keeper_passes_one_that_its_home_has_sent`. None stages the move.
