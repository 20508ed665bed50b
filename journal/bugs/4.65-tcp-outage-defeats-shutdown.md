# 4.65 Over TCP, a short outage made a shutdown give up on its messages

**Found by** a model checking a record of clients' requests under faults. With UDP blocked and an outage of 3.9 s, 4 to 7 of 20 clients lost the ten one-way messages that each had sent before `shutdown()`.

**Cause.** A leaving node gave up after 5 s of silence. That left 1 s to recover from the longest harmless outage, and TCP's next retransmission comes at about 7 s.

**Fix.** That timer is gone. While anything is at stake, silence ends a leaving link only as it ends any other, by the lease.
The same mistake was next to it: a call that had arrived but not started did not count as at stake, so 1 s of silence dropped it. Any unanswered call now counts.

**Cost.** A shutdown or a client's `close` waits up to a lease, 10 s by default, for a node that has just fallen silent. It waited 5 s, or 1 s if only acknowledged calls were open.

**Tests.** The two named `a_leaving_node_waits_out_...`, in `grano-sim/tests/races/links.rs`.
