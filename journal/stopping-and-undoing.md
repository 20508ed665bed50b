This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# What a shutdown finishes, and whom a rollback tells

Each of these faults was found by a short program that used the public API. None of the options was timed.

## Finishing work

`shutdown()` closed the ledger first. A method that had stamped a document, and was 300 ms from saving that it had, was abandoned.

- **Start no more messages, and wait for the running methods.** A method that calls another object of its node then waits for ever, and
  one-way sends that were accepted behind it are lost.
- **Refuse other nodes at once, and wait for quiet.** A long poll looks just like a long job, so one subscriber would make every restart an
  outage as long as the limit. A method that needs a call back would also stall.
- **Serve on until it is quiet.** That costs no outage, but a node under a stream of jobs is never quiet.
- **Serve on for 4 s, then hold other nodes' messages for 1 s.** Chosen. A long poll costs a second's outage, and a stream of jobs of under
  a second is cut between two. A longer job in such a stream is still abandoned.

A save that has not committed is work too, though its method has ended. It is counted under the same lock as the queues: with two separate looks, a message
could leave the outbox for a mailbox between them.

## Dropping objects

Objects were dropped by the last step of a background thread, for which `shutdown()` waited a second. Waiting for that thread was the obvious
fix, but it first waits a lease for any silent node. So the objects now go before it, in the node's ordinary jobs. Three things held them:

- Exports linger for certificates in flight. Nothing can be redeemed at a closed node, so they are freed.
- A task was dropped only when it was next woken, which for a sleeping method could be an hour later. Each task that waits now listens for the end.
- No collector ran. Passes now repeat until one frees nothing.

## Subscribers in a rollback

Undoing a panic reads the state again, which empties its `#[serde(skip)]` fields. Subscribers kept there heard nothing more, and their references still worked.

- **Keep the skipped fields.** serde cannot say which they are, and a cache would keep the change that was undone.
- **Break every reference at every rollback.** One bad input would disconnect everybody, in objects that lost nothing.
- **Break them if the object traces a working reference that its state does not save.** Chosen.

Breaking the host's own reference as well made a program fail that only wrote to its document. So references from tickets have one more gate, if the type can hold references at all.
The host's are spared unless a subscriber may have come through one. A reference in a field that is hidden from both serde and `Trace` is not seen.

## `Revoked` from a method that ran

A method whose one message was revoked passed that kind on, as a facet that had "only forwarded". It may also have charged a meter. Counting saves would miss
objects that are not saved, and looking at `&self` would miss atomics and files. Nothing can show that a method did nothing, so it gives `Failed`.
