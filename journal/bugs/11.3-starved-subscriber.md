# 11.3: a healthy subscriber starved behind stuck ones

**Found by** a model testing OCapN clients and the stock objects.

**How it showed.** An OCapN client waited 20 s for another that had stopped reading. A native one stopped at line 11 of 14 behind ten stuck processes.

**Cause.** All foreign subscribers had one host, and so one limit. Stuck hosts' notices held the shared room for a patience that doubled without end.

**Fix.** Foreign subscribers are limited by session. Hosts with a notice overdue share a second pool, with its own patience. Capping the doubling was rejected, since it is what keeps notices from piling up before a slow network.

That was not enough for a client with 700 subscriptions. Each of its proxies took a window of 1 MiB, and together they used up the room of the peer that hosts every client's proxies. So a proxy that waits for its connection is not `ready()` while a message is queued at it. It can still hold two, which are not charged to the session.

The cost: up to 32 MiB more in flight for each document.

**Tests.** `a_foreign_subscriber_does_not_wait_for_others_that_have_stopped_reading` in `crates/grano-cli/tests/cli/memory.rs`, and `an_object_behind_a_full_connection_has_no_room_of_its_own` in `crates/grano-ocapn/tests/slow_hosts.rs`.
