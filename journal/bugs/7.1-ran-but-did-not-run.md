# 7.1 A method that ran was said not to have

**Found by** models testing the core, the library and the clients, and one that checked a record of requests.

**How it showed.** `rent` took a credit and returned the promise of an expired ticket. Its caller got `Refused`, so each retry cost another credit. `Invalid`, `Cancelled` and `Revoked` came the same way.

**Cause.** There were three.

- Awaiting a promise rewrote a list of kinds, and passed on the rest.
- A result that was no reference gave `Invalid`.
- A method that had sent one message could pass its `Revoked` on, as if it had only forwarded. Nothing showed that it had changed nothing.

**Fix.** `Error::for_started` names every kind, with no default, and says what it means once work has begun. Whatever passes an error on after a start goes through it. The exception for `Revoked` is gone, as in 832e36d.

**Tests.** `a_method_that_returns_a_failed_promise_has_run` tries every kind. `a_method_that_charges_and_then_meets_a_revoked_reference_has_failed` covers the exception.

**Cost.** A facet in front of a revoked reference now says `Failed`, with the revocation's text. So does a call whose returned promise has been revoked, which used to give `Ok` and a dead reference.

**Over OCapN** there were four more. Asking for a result again gave `NotDelivered` if the peer had left. A reply beyond the limits for sending gave `Invalid`, and so did a fulfilment that could not be carried.
A `function` passed on whatever kind it returned. The tests are `a_call_that_was_answered_is_not_denied_if_the_peer_then_leaves` and `an_unreadable_result_and_a_functions_own_error_do_not_deny_that_it_ran`.
