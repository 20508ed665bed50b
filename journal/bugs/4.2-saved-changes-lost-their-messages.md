# A clean stop saved changes and dropped their messages

Models testing the Rust library, and recording a cluster, found it: 2,304 payments were saved and 2,293 arrived.

The ledger stopped first. A write in flight reached the disk, but its waiter got an error and dropped the turn's messages. Now the node first starts nothing more and waits for its outboxes
(`stopping.rs`). A save that comes after that is refused, so no change is kept without its messages. `every_change_that_is_saved_has_its_message_delivered` shows it.

The same loss had two more routes:

- Messages between objects of the node were dropped with its mailboxes. They are worked off first. So that this ends, new ones are refused in stages.
  My first limit was 10 s in all, and a payee with 17 s of backlog lost half. It now waits while messages start: `a_long_backlog_within_the_node_is_worked_off`.
  A model testing this fix then lost the last of 60 payments: a method's 4 s counted from the start of the stop, so the last to start had none. They now count from the last start,
  and a method may pass a message on as it starts: `the_last_of_a_backlog_ends_and_so_does_what_it_passes_on`.
- A keeper removed the peers that it had taken over when it handed them on, with what they had yet to send: `a_keeper_delivers_what_it_has_accepted_for_a_peer_that_it_had_taken_over`.

Cost: a node whose keepers are gone waits up to 12 s for saves that cannot commit. Their outcome is unknown, as after a crash.
