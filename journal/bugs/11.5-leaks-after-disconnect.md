# 11.5: long polls and promises leaked after an OCapN disconnect

**Found by** a model testing OCapN clients and the stock objects.

**How it showed.** A client's long polls were never dropped. An object in a promise's value that held that same promise was never freed.

**Cause.** Nothing told a method that its foreign caller had gone. A promise's data lay in a table that the cycle collector cannot see.

**Fix.** Each call has a control, through which the session's end tells the method of a break. The object that stands for data now owns and traces it.

The first fix cancelled each call once it had started, or after 30 s. A model that tried to break it found that this lost calls while the sends behind them ran: one that was queued for longer,
and one that had "started" only at a relay's proxy, where it waited for the connection.

A long poll that had gone on to a third node was still not told, since the native wire has only Cancel for that. Those calls are now cancelled from the last to the first, so none is skipped. One with a one-way message behind it is cancelled only once a barrier shows that it has started. The cost: such a call keeps its object until it is answered.

**Tests.** `a_long_poll_ends_with_its_caller_s_session` and `a_promise_whose_value_holds_it_is_freed` in `crates/grano-ocapn/tests/callers.rs`, and `a_call_that_waits_for_the_connection_is_sent_though_its_foreign_caller_leaves` in `slow_hosts.rs`, and `a_long_poll_at_a_third_node_ends_with_the_session` in `src/tests/ends.rs`.
