# A shutdown gave a silent host 1 s, and lost the sends in its queue

A model testing the library found it: the host paused for 2.5 s, and 2 or 3 of 20 one-way writes ran.

Nothing counted as at stake once the last batch was acknowledged. But that does not say that its messages have started. A link that has ever carried a one-way message now gets the whole 5 s.
`sends_that_wait_at_their_host_outlast_its_short_pause` shows it.

Cost: a shutdown beside a dead node takes 5 s more often.
