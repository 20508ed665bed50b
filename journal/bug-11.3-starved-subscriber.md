# 11.3: a healthy subscriber starved behind stuck ones

**Found by** a model testing OCapN clients and the stock objects.

**How it showed.** An OCapN client waited 20 s for another that had stopped reading. A native one stopped at line 11 of 14 behind ten stuck processes.

**Cause.** All foreign subscribers had one host, and so one limit. Stuck hosts' notices held the shared room for a patience that doubled without end.

**Fix.** Foreign subscribers are limited by session. Hosts with a notice overdue share a second pool, with its own patience. Capping the doubling was rejected, since it is what keeps notices from piling up before a slow network. The cost: up to 32 MiB more in flight for each document.

**Tests.** `a_foreign_subscriber_does_not_wait_for_others_that_have_stopped_reading` in `crates/grano-cli/tests/cli/memory.rs`.
