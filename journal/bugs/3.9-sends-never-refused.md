# A saved object's sends were never refused

Models testing the Rust library, and recording a cluster under faults, found it. One stuck listener filled its tenant's share of memory, or the node's, and every call was then `Overloaded`.

A held send was checked only for a break, and passed every limit when it left. It is now admitted and charged when it is made, and what is held for a session counts towards that session's limit.
`a_send_to_a_full_queue_is_refused_and_every_other_arrives` shows it. `ready()` yields once a step holds a window's worth, so that a loop which waits for room lets its output leave.

Cost: each held send takes the node's lock once more.
