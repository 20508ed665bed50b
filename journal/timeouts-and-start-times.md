# A timeout bounds the wait, and `start_by` the start

**The problem** was [11.8](bugs/11.8-ocapn-deadline.md). One deadline made two promises: that the caller waits no longer, and that the call starts no later.
OCapN can keep only the first. A call with a timeout of 1 s started after its host's packets had been dropped for 2 s.

| Option | Outcome |
|---|---|
| Keep both promises over OCapN | Impossible. A message can be delayed after it has left, and carries no time. |
| Refuse every call that has a deadline | It breaks each program that only bounds its wait, which is most of them. |
| Keep the name, and promise less | A program that relied on it would go on compiling. |
| **Two options, and refuse only the second** | Chosen. `deadline` is a compile error that names both. |

A timeout still goes to a native host as a deadline, since a host need not start what nobody waits for. So no program that used `timeout` changes. The deadline has one more flag, *binding*.
It is checked when the message's turn comes at the proxy, and not by the sender: a native caller, or a call on a promise, cannot know that its object is behind OCapN.

`start_by` does not end the wait. I expected a late call to wait for its turn before it failed, and wrote the test so. The host's sweep finds it sooner, even behind a busy method.

## A call by name, and a returned promise (7.35)

A typed call waits for a promise that its method returns. The same call by name, as `grano call` makes, returned the promise as a value, and so reported success for one that had failed.
It now waits if the whole result is one reference. By name, `Some(promise)` and a promise inside a `Value` look the same, so those are waited for too.

Fixing it in the command alone would have left the library's two forms at odds. Sending such a call as one for a reference would fail every method that returns data.

That showed a second gap. A timeout ended with the method's answer, so the typed wait for a returned promise had no bound, and `grano call --timeout` would have lost its own.
A promise or a reply now remembers the timeout under which its call was made.

**Tests.** `start_by_bounds_the_start_and_not_the_wait`, `a_call_that_must_start_in_time_is_not_sent_over_ocapn`, `a_call_by_name_waits_for_the_promise_that_it_returns` and `a_timeout_ends_the_wait_for_a_returned_promise`. The last three were seen to fail without their fixes.
