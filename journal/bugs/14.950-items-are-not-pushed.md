# 14.950: a stream behind a ticket no longer pushed its items

**Found by** CI, in both clients' tests. It was never released.

**How it showed.** A reader who was not asking got no lines before its host was killed, where the manual says that they are pushed.

**Cause.** The fix of 4.1003 put a callback between an async method and its caller, so that the end of a term could answer her. A callback takes no parts, so each item waited for a call again.

**Fix.** The caller's responder is shared, and parts go through it.

**Cost.** A lock for each part. The same fix's 1.2 kB for each waiting method had not been charged either, which `charges::async_methods` showed, and now is.

**Tests.** `test_lines_are_pushed_to_a_reader_who_does_not_ask`, and its twin in JavaScript.
