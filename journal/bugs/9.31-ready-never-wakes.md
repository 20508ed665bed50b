# 9.31: `ready()` on an idle neighbour never completes

**Found by** a model testing the core under load.

**How it showed.** Within one node, a tenant sent a burst and then 1 MiB. Its `ready()` still waited after 20 s, with the neighbour's inbox empty.

**Cause.** `clear_next` looks for room before it takes the message off `local_bytes`. If that was the last message, nobody offers room again.

**Fix.** It looks after. And each tick offers room wherever somebody wants it, so any other missed wake-up, as after a refused message, costs 0.1 s.

**Cost.** A waiter in `ready()` within one node is polled ten times a second.

**Test.** `ready_completes_once_a_neighbour_has_taken_its_last_large_message`.
