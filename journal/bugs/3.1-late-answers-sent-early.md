# A `Reply::later` sent before the save

Models testing the Rust library, and recording a cluster under faults, found it. A method debited an account and paid in a `Reply::later`. The payment passed the method's own
message with no fault, and after a kill the shop was paid and the debit was gone.

Only the late answer's *reply* went through the outbox. Its future ran as an ordinary task.

The future is now part of the method's output (`held.rs`). Its first poll is inside the method's turn, and each later one takes the object's lock and goes by the same path (`late.rs`, `overlap.rs`).
`a_late_answer_sends_after_the_save_and_behind_its_method` shows it, with the keepers cut off so that no save commits.

Starting the future only after the save was the finders' sketch. That mends only its first poll, since it can hear of any later change through a channel.

Cost: a late answer's calls wait for the saves before them, and its polls take turns with the object's methods.
