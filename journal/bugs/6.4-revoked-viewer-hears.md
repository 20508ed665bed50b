# 6.4: a revoked viewer went on hearing

**Found by** a model writing programs as a user would, and two that tested the clients and the guards.

**How it showed.** Carol's role passed Alice's listener on to Dave's document, which went on sending after Alice's revocation. A subscription through a first-contact ticket for the stock `reader` outlived that ticket.

**Cause.** Only its holder checks a guard, so one that was passed on was lost. The stock reader subscribed through its own reference to the document, which had none of the caller's gates.

**Fix.** What came in through a share is no argument for another peer, except its own host: the call fails with `Invalid`. [passing-on.md](../passing-on.md) has the options. The stock facets pass each call on behind the gates that it came through.

The heists' owners had been made to avoid passing such references on. They now forward subscriptions as roles do.

**Cost.** A program that passes on what it was given must keep it with `Ref::outright`, or use first-contact tickets.

**Through the host's own grant.** Such a listener had a gate in place of its guard, and only its own node checked that. It now keeps its guard too, in a result to the same peer.
The first attempt lost a listener that was moved through that grant, since nothing guarded was restored. Now one is, if it gets the same guard again.
The cost is that such a result is no argument for another peer.

**Through no share.** A reply that crossed no share dropped the guard and put no gate in its place, so an honest node heard too. A model saw that in the heists, with their allowance off.
Every result for another peer now trades its guards for their gates (`Peer::trade_guard`), and a promise that could settle on a guarded reference leaves as a copy that does so.
The sharing model expects those gates, and the heists' owners now return what a caller brought to anyone but its own host. 6,000 seeds of each pass.
`what_came_in_is_guarded_for_its_holder_and_handed_on_as_it_came` asserted the bug, and now asserts its opposite.
The cost: such a reference ends with its giver's access, and a returned promise of the node's own takes a copy.

**What was left.** A listener that the host returns to another peer has only the gate. A dishonest node goes on hearing what that peer sends to its own object. It gets nothing more from the host.
Refusing such replies would stop a folder's members from using what another had added. A fix needs every recipient's node to hold the gate and check it as it sends, and to hand that duty on.
That came with protocol 6: see [inherited-guards.md](../inherited-guards.md).
A forwarder at the sharer would need no protocol, but the reference would have another identity than its object. A guard at each recipient would also forbid him to pass it on as an argument.

**Tests.** `crates/grano/tests/cases/returned_listener.rs`, `crates/grano/tests/cases/forwarding_facet.rs`, with `a_listener_that_the_host_fetches_through_its_own_grant`, `tests/sharing/passing_on.rs`, and `a_first_contact_readers_subscription_ends_with_it_too` in `grano-cli/tests/cli/stock.rs`.
