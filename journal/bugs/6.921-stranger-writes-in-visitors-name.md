# 6.921: a stranger writes in her visitor's name, and logs her out

**Found by** a model testing roles and logins.

**How it showed.** As in [6.920](6.920-stranger-revokes-visitors-shares.md), but Mallory subscribed a listener, which the host saved. A document that it was later sent had Alice's login as its own.

**Cause.** A saved reference's row kept its guard as bare parents, and `reopen` made them all proven. A note's guard, an alarm's letter and the cache of remote parents lost claims in the same way.

**Fix.** One saved form, `SavedAccess`, and one function that rebuilds it. Notes and that cache keep each gate's proof. See [claimed gates](../claimed-gates.md).

**Test.** `her_listener_is_sent_nothing_in_her_visitors_name_though_the_visitors_own_is` and `a_saved_reference_keeps_which_of_its_gates_were_claimed`, in `access/strangers.rs`.

**Cost.** Format 8. A listener that 0.6.0 saved has a guard that is only claimed, so what it is sent has no `user()` until it subscribes again.
