# 4.79: a long hold dropped a neighbour's calls on a saved reference

**Found by** a model testing stops and moves on real processes.

**How it showed.** Carol's saved method called her neighbour Dave's journal, and dropped the replies. Dave moved beside a call of 3.5 s, and lost 17 of 50.

**Cause.** From 1 s into a hold, the node's other tenants are refused. A saved reference to a neighbour's object began to wait only at the cut.

**Fix.** It waits as soon as its calls would be refused, and a method that got it just before is not refused. What waits there needs no lull, or it would keep the move from ever cutting.

**Test.** `a_neighbours_dropped_replies_wait_out_a_long_hold_and_do_not_keep_it_from_ending` in `durable/senders.rs`.
