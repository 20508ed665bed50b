# Saved objects: panics, bursts, idling and names

## The problem

Ordinary use lost data, and tests written before the fixes showed each case. A panic saved half a transfer. Twenty
pipelined 7 MB puts overflowed the ledger's 64 MiB queue, which unloaded the share. Sixteen objects of 6 MiB made a
neighbour's writes fail with `Overloaded`. A reference in saved state broke after idling. A restore ran during the last
instance's `Drop`. An old ticket opened a new object minted under the same key.

No option below was timed. Those not chosen were rejected on paper.

## Panics

- **Unload the object**, as after a failed save. One caller's bad argument would break every other holder's reference.
- **Keep a copy from before each turn.** That costs every turn the size of the object, tables included.
- **Pause the object, wait for its earlier saves, and read it again into the same identity.** Only a panic pays. Chosen.

Reading again resets unsaved fields, so a panic that changed nothing saved leaves the object alone. The references that
the last save met are remembered, and put back.

## Bursts

- **A larger queue** only moves the limit.
- **Run every method as an async one that waits for room afterwards.** It needs nothing from the core, but costs each call
  a task, counts against `running_methods`, and cannot hold back an `async` `&self` method.
- **Wait for room before the method.** The message would be cleared long before it ran, which breaks the promise about revocation.
- **Admit writes through semaphores, and pause the object while one waits.** Chosen. A paused object's messages keep their
  credit, so the sender stops.

A save takes a place in its tenant's budget and then in the ledger's. Both are first come, first served, which gives turns
among objects and then among tenants. Small writes have separate budgets, or they would wait for every large object's turn.

I first thought that this was enough for the stock share. Through a folder it was not: the facet took each file at once,
and with a 32 MiB inbox the burst ended in `Overloaded`. Pausing any object that sends to a paused one would not bound that,
since it can send several messages between two pauses. The folder now waits for its own unsaved bytes.

## Idling

An object could leave memory and have its references kept aside, but that misses references in unsaved fields. It now stays
while it holds one that works. Plain unsaved fields cannot keep it: serde does not show them, and every stock document has
one as a cache, so none would ever leave.

The stock document kept dead subscriptions until its next append, which under this rule would have held it and the
subscriber for ever. A task now owns each subscription.

## One instance at a time

A weak pointer dies before the state's `Drop` has run, so the core now keeps a value until after it. An old instance
that only broken references hold is emptied, since its `Drop` could otherwise come at any time.

A time limit on restores does not end a cycle of two by itself: each one's waiting opener would start the other again.
Those who waited for an abandoned restore therefore fail with it.

## Names

A grant from `mint_for` for a type that cannot be rebuilt records a random number, which the object's slot also holds. A
list of grant ids in the slot would grow with every mint. A tag inside the secret would not stop a later program, which
saves that type, from opening its own object. For a type with a restore function the key stays the identity, because
programs mint the same key again after each start.

## Finding objects that no longer load

Loading one object of each type misses an upgrade that breaks only some values. Loading all of them before serving would
make a start as slow as the ledger is large. The node serves at once and loads all of them in the background, taking peers
and types in turn.
