# 11.35: Python's `close` hid a lost message

**Found by** a model testing the clients and connectors.

**How it showed.** A script blocked for 12 s, sent one way and closed. Nothing raised, and the message was lost.

**Cause.** `Close` was given from a new task, after the turn that found the break, which so counted as an earlier one.

**Fix.** `close` gives it at once. Breaks from before the close are still not counted: programs that had recovered would fail at exit.

**Test.** `test_a_send_and_a_close_fail_after_a_block_of_a_lease`.
