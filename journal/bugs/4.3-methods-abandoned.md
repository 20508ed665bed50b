# A shutdown abandoned methods, and returned before objects were dropped

A model writing programs as a user found both. A method that had stamped a document was 300 ms from saving that it had. And files were cut short, since the program exited before its objects' `Drop`.

## Finishing work

832e36d served on for 4 s, hoping for a quiet moment, and then held other nodes' calls for 1 s. That begins jobs which it cannot finish, and makes every stop under load take 5 s.
Here other nodes' calls are held at once, and started methods get 4 s. A `Reply::later` first got 1 s, for the sake of long polls, and a job of 3 s was abandoned. The two cannot be told apart, so both get 4 s.
A job that needed a call back was abandoned too. Other nodes may now call what an unfinished call has passed as an argument (`callbacks.rs`). Serving all calls meanwhile would begin jobs that cannot end.
`tests/cases/shutdown_mid_job.rs` and `a_late_answer_ends_and_so_does_a_job_that_needs_a_call_back` show it.

Cost: that wait comes before the hand-over, so a long poll holds other nodes' calls for four seconds. A method that passes a local object takes a lock to note it.

## Dropping objects

They were dropped by the last step of a background thread, which first waits a lease for any silent node. They now go before it, in the node's ordinary jobs. Three things held them:

- Exports linger for certificates in flight. Nothing can be redeemed at a closed node, so they are freed.
- A task was dropped only when it was next woken, perhaps an hour later. Each task that waits is now in a list (`tasks.rs`).
- No collector ran. Passes now repeat until one frees nothing.

`tests/cases/drop_at_shutdown.rs` shows it. Cost: a task takes a lock at its first wait and at its end, and one that nothing can wake stays until the node stops.
