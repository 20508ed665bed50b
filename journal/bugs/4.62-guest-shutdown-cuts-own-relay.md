# 4.62 A relay's guest cut its own path when it shut down

**Found by** a model checking a record of clients' requests. A guest sent 250 one-way messages that take 25 s to deliver, and called `shutdown()`. Between 51 and 203 arrived, with no fault.

**Cause.** A node left all its links at once. The link to the relay had nothing to deliver, so it ended first, and the relay dropped the guest 10 s later.

**Fix.** A link to a node that may be a relay drains like any other, but says goodbye only once no other link is still delivering (`Closing::may_end`). Two relays do not wait for each other, since each counts as done once it has drained.
The transport names the relays, so the clients' `close` and a keeper that lingers get the same. A longer wait at the relay would only have moved the limit, and held the guest's place in the quota.

The first try failed, because it took the relay's link to have a session. A stop has removed the node's own peer by then, so the link is empty. It must neither end at once for that, nor as idle 20 s later.
The first test passed without any fix, because the receiver was a guest too and so had a path of its own.

**Cost.** A guest's shutdown takes up to one more tick.

**Test.** `a_guest_that_stops_stays_attached_for_as_long_as_it_delivers`, in `grano/tests/links/relays.rs`.
