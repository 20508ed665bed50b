# A `Resolver` answered before the save

Models testing the Rust library, and recording a cluster under faults, found it. A caller had her receipt, the host was killed, and it came back without the payment.

`Resolver::resolve` took no notice of held output. A resolution is now held like a reply, and fails the promise if the change is undone.
`a_promise_and_a_long_poll_wait_for_the_save` and `a_promise_and_a_long_poll_show_nothing_that_a_panic_undid` show it.

Cost: within the method that resolves it, the promise still reads as pending.
