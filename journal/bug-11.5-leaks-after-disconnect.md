# 11.5: long polls and promises leaked after an OCapN disconnect

**Found by** a model testing OCapN clients and the stock objects.

**How it showed.** A client's long polls were never dropped. An object in a promise's value that held that same promise was never freed.

**Cause.** Nothing told a method that its foreign caller had gone. A promise's data lay in a table that the cycle collector cannot see.

**Fix.** Each call has a control, which the session's end cancels once the method has started. Cancelling at once would skip a queued call and still run the sends behind it. A call that has gone on to a third node is not seen to start, and is cancelled after 30 s. The object that stands for data now owns and traces it.

**Tests.** `a_long_poll_ends_with_its_caller_s_session` and `a_promise_whose_value_holds_it_is_freed` in `crates/grano-ocapn/tests/callers.rs`.
