# 11.66: an OCapN session that was to end never did

**Found by** a model testing the clients and connectors.

**How it showed.** A bot on another node had sent 40 kB one way on the reply to a long poll of Endo's. An object broke, and 150 s later Endo had still not been told.

**Cause.** 11.42's fix waits until each holder has sent all. This one could not until the poll was answered, which only the session's end would do.

**Fix.** The wait ends, with a warning, once a holder has had room for two leases and next to nothing has come. Its reference then breaks. The cost is those 20 s. The messages that Endo lost meanwhile were 11.64.

**Test.** `a_holder_s_messages_on_a_long_poll_do_not_keep_the_session_open`.
