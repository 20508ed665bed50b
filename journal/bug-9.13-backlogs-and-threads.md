# A backlog held up other objects, and methods used more threads than `threads`

Models writing programs as users, and stressing a node, found these. Two are mended.

- A thread looked at the clock after every 32 jobs. With methods of 1 ms the watchdog took it for blocked, and started another. Each job now looks: `a_slice_of_jobs_ends_on_time`.
- With one thread no object is ever found busy, so a burst for one stayed in its peer's queue, ahead of everyone. It now moves to its object's backlog if another object's message is behind it:
  `a_call_to_a_quiet_object_passes_a_burst_of_short_calls`.

**Still open,** with no fix built:

- A session writes up to 1 MiB into its link's ordered log, and a neighbour's call goes behind that. On a slow path the log would have to be filled as it empties, from each session in turn.
- Dropping 150,000 shares at once, or a flood of redemptions, delayed a bystander by some tenths of a second.
- A method that computes for over 2 ms looks like one that blocks, and gets a stand-in. Without one, it would hold up other tenants.
