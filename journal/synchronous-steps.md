# Only a synchronous step changes saved state

## The problem

`self.balance -= n; to.deposit(n).await` turned 100 into 130 across a clean stop. The deposit left at the `.await`, and the debit was
saved only at the method's end. The manual allowed that, but it is the code that anybody would write.

The root was that a method could wait with a change half made. Nothing could be saved then, so output was deferred, with lanes for what
might pass it, pauses to make a moment for the save, and a 10 s limit ([half-changes.md](half-changes.md), [output-rule.md](output-rule.md)).
To see such a change behind a lock, the state was hashed around each poll. That made a loop over a table's rows quadratic, and a reader's
panic under a lock undid its neighbours.

## Options

| Option | Verdict |
|---|---|
| Save at each `.await` of an `async fn(&mut self)`. | The future holds the `&mut`, so nothing can look at the state. |
| Hold an async method's messages until its end. | It deadlocks, since the method awaits them. |
| Forbid `async fn(&mut self)`, and keep `async fn(&self)`. | A refund would wait behind any reader that is waiting, and a rollback would still have to stop readers. |
| `update` as a private message to the object. | It would need an exemption at each place that refuses, sheds or parks a message: gates, quotas, jams, stops and moves. A missed one loses a refund. |
| **`update` takes the servant's lock between two turns.** | Chosen. It is no message, so there is nothing to exempt. |

The method takes `this: &This<Self>`. It is borrowed, so it cannot be stored or spawned, and so an update never runs inside a turn of its own
object, where it would deadlock. The vat runs it as an async method that sets neither `BUSY` nor `READ`. So it keeps its turn's context
(`grano::this()`, `caller_gone()`, its access), and a stop counts it. As a late answer it would have had none of that, and would be dropped when its caller goes: between the debit and the refund.

### Should `update` wait for the commit?

It could return at once, and leave the waiting to the output. That keeps one poll for `update; send`. But an HTTP request or a spawned task after it
would then run ahead of the save, and a failed save could not be reported to the method. So it waits. A message that must keep its place among other calls' is sent inside the closure.
A `read` of an object with no save under way returns at once.

## What went wrong on the way

- **Taking the lock was not enough.** The scheduler clears a message under the vat's lock, and takes the servant's later. If an update panicked in between, that message
  would run on the spoiled state, and it cannot go back to its queue. Failing it would leave a gap in its reference's order. So an update pauses the object, and
  waits until no message is cleared. In the method's first poll the `BUSY` flag is its own, and it does neither.
- **Order within a poll.** A method's output is collected until it waits, and an update's is queued at once. So `send(a); update(|_| send(b))` put `b` first. A step now queues what the method has sent so far.
- **Channels.** I first thought that an async method could not see another call's undone change, since `read` shows only what is saved. It can, through a channel in an unsaved field.
  Stopping it, as a late answer is stopped, would lose the refund. So it runs on, and only its answer is withheld. The price is a needless failure beside a panic that changed the state. What it sends is not taken back.
- **That failure first had the kind `OutcomeUnknown`,** so that nobody would take a finished transfer for an undone one. But the kind also says that the reference is broken, and it was not.
  The audit met this once in 116 panics, and counted 113 deliveries after the break. Breaking the reference would have made the kind true, and let one caller's panic cut off the others.
  So it is `Failed`, which already means that the method ran, and the text says that its changes stand. The audit met it only by a race in its own `linger`, whose pause ended just before its answer was judged.
  Its tills overlap with panics all the time, but nothing read their errors. Now a till that answers after a break is a breach.

## What it does not do

A crash between the debit and the deposit still leaves the money nowhere. That needs a message that is saved with its turn.

## Result

`overlap.rs`, `deferral.rs`, the vat's lanes and half of `turns.rs` went: 924 lines of the library and the vat, for 545. Tests that used `async fn(&mut self)` only to make a queue form now hold a pause.
