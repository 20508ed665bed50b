# One lock for a node's tables

## The problem

The first core had a lock for each link, inbox, promise and list of releases, with a written order among them and effects that were put off until each was released. It spent 3.6 µs
on a delivery or reply where a bare prototype spent 0.2, a second core added nothing, and the simulator could not run the interleavings that made it hard.

## Options

| | |
|---|---|
| Handles are integers, and every operation from another thread goes through a queue (the starting design) | Not built. A one-way send returns `Overloaded` or a break at once, and `Ref::failure`, `==` and `hash` answer at once. Through a queue each needs a wait for the owner, which is a lock by another name. A promise or an object can also exist before it has any node. |
| **Plain tables behind one mutex, with counted handles outside** | Built. |

`grano-proto` is the plain part: `&mut self`, no locks, and it calls its host for time and randomness. `grano-vat` puts it and all the mailboxes behind one mutex. A send takes that mutex, so
program order is send order with no rule about draining first. Only what can happen *under* the mutex uses the queue: drops and wake-ups. A worker takes it once between two jobs, reads the clock once,
and by that one reading ends the last job, judges the lease for the next and notices a slow one.

Promises and gates keep small locks of their own, because they are shared between nodes of one process and closed from the ledger's threads.

What this does not do is use a second core for the tables. Methods and signature checks run in parallel, and everything else is one thread's worth. Several shards are left for when one is full.

## The circle of types

A reference leads to an object, that to its peer and node, and those to messages, which hold references. No layout of modules removes that, so the types are defined together in `model.rs`
and the other modules only add methods.

## Wrong guesses

- Completing 16 replies for each job was quicker than the tasks that they woke could run, so a break with many watchers queued thousands of tasks ahead of new work. It is one at a time while tasks wait.
- A halted node dropped a woken task where it stood. The waker can hold a lock that the task's `Drop` needs, and the simulator hung on it.
- I let a message that waits for the ledger's lease hold up its whole lane. That delayed ungated messages, which the guarantees say go on, and let a recipient pass them.
