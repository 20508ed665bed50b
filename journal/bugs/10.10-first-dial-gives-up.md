# 10.10 A first dial did not outlast a short outage

**Found by** a model that audited first meetings, in the work of commit 832e36d. The fix and its test are carried over from there.

**How it showed.** A first call to a node whose datagrams were silent for 4 s failed with `NotDelivered`, if TCP was accepted and then closed, as by a proxy.

**Cause.** There were two. Only a refused TCP connection led to a knock on the datagram port, so a hang-up counted as proof that nobody listened, and the dial ended after 2 s.
And an address that had never answered got no datagram between rounds 8 and 16. Round 8 can come after 2.25 s, and round 16 after the lease.

**Fix.** A hang-up leads to a knock too, and round 12 sends a datagram. The earlier work chose round 10, which can come after 3.25 s, and so still inside the outage.

**Test.** `a_first_dial_outlasts_silent_datagrams_though_tcp_hangs_up` in grano-runtime. Without the knock it always fails. Without round 12 it fails only when the jitter falls badly.

**Cost.** One more datagram to an address that a stranger has named.
