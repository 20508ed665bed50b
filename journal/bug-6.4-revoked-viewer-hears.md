# 6.4: a revoked viewer went on hearing

**Found by** a model writing programs as a user would, and two that tested the clients and the guards.

**How it showed.** Carol's role passed Alice's listener on to Dave's document, which went on sending after Alice's revocation. A subscription through a first-contact ticket for the stock `reader` outlived that ticket.

**Cause.** Only its holder checks a guard, so one that was passed on was lost. The stock reader subscribed through its own reference to the document, which had none of the caller's gates.

**Fix.** What came in through a share is no argument for another peer, except its own host: the call fails with `Invalid`. [passing-on.md](passing-on.md) has the options. The stock facets pass each call on behind the gates that it came through.

The heists' owners had been made to avoid passing such references on. They now forward subscriptions as roles do.

**Cost.** A program that passes on what it was given must keep it with `Ref::outright`, or use first-contact tickets.

**What is left.** A listener that the host fetches through its own grant, or returns to another peer, has a gate in place of its guard. Only the listener's own node checks that, so a dishonest one goes on hearing. The heists still avoid both. Keeping the guard in a reply to the same peer has not been tried.

**Tests.** `crates/grano/tests/cases/forwarding_facet.rs`, `tests/sharing/passing_on.rs`, and `a_first_contact_readers_subscription_ends_with_it_too` in `grano-cli/tests/cli/stock.rs`.
