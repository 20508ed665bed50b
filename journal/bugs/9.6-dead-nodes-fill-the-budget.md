# 9.6 Output for dead nodes filled the budget, and tenants that filled up in turn shut out everyone

**Found by** models testing the core and the guards.

**How it showed.** A tenant published to viewers whose node had just died, and a healthy writer's one-way message to it broke its session. With 70 dead
gateways the same happened to every tenant. And after 22 tenants had filled their queues one after another, an idle tenant and the operator were refused.

**Causes.** A tenant's inbox and its messages that wait for credit were judged together. Each link could hold 16 MiB of output with no look at the budget.
And each account may take half of what is free, so what is free halved with each newcomer.

**Fix.** Waiting messages and links' output are kinds of their own. A link is congested once it holds more than is left of half the pool, so further messages
wait, and are charged to their senders. Those stop at three quarters of the pool. The last sixteenth of each pool is for the node's own peers, and for accounts
that hold less than a 256th of what is free.

**Rejected.** Taking the reserve off the pool's size: one peer could then no longer import five million references.

**Tests.** `grano/tests/staying_up/dead_nodes.rs`, and `a_thousand_peers_that_fill_up_in_turn_leave_room` in `grano-proto/src/accounts.rs`.

**Cost.** Large users are refused when a pool is 94% full, instead of nearly 100%. While the node is short of room, a link has only 320 KiB under way,
which is slow on a long path. `rush-hour` was not rerun.
