# 4.924: a second move from the same node broke the first one's followers

**Found by** a model checking a record of requests against the promises.

**How it showed.** An empty tenant moved while Carol's hold waited for a long call. A holder of Carol's lost 356 of 447 accepted messages.

**Cause.** The end of any drain cleared every tenant's record of where its hold began. All that Carol's hold had left then counted as work that it must finish. It never looked at that while a call ran, and so stranded the object.

**Fix.** A tenant that is being held keeps its record. A busy hold also looks at what it must finish, every 0.2 s, and strands nothing.

**Test.** `a_second_move_costs_no_message` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** None that we know of.
