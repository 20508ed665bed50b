# A session was dropped while its sends waited, so a shutdown lost them

A model testing the library found it. With the reference dropped, `shutdown()` took 8 ms and 8 of 16 messages never ran. A removed peer's went on running, since there was no session to break.

A host gives credit back when it sets a message aside, and a small backlog is no row at the sender. So the session could look empty, and the link idle.

An empty session that has sent one-way messages now stays until Flush is answered. Keeping back a byte of credit would not have covered large messages, which use none.
`sends_on_a_dropped_reference_arrive_at_a_shutdown_and_end_with_their_sender` shows both faces.

Cost: two small frames at the end of such a session.
