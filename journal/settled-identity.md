# Only a settled reference has an identity

This replaces [claimed-identity.md](claimed-identity.md).

## The problem

`==` and `Hash` must answer at once, and a reference that is still on its way cannot. Protocol 2 let it claim an object, and held a message back until a third node had confirmed the claim.
That took claims, confirmations, witnesses, twins and a bit in each call, and it was still wrong in two ways. An awaited `Ref` was not found again in a `HashSet`, because its hash had been fixed before it settled.
And everything behind a waiting message waited too: after a giver died, a stranger's `open` took 9.9 s.

## Options

| Option | Result |
|---|---|
| Claims, confirmed before delivery (`b168c65`) | Wrong and slow, as above. |
| `==` that is false until both have settled | Not built. `unsubscribe` then fails silently, and only under delay. |
| `==` that blocks | Not built. It deadlocks a worker. |
| **No `Eq` or `Hash`. `Ref::identity` is async, and gives a plain value** | Built. The wrong program no longer compiles, and only a method that compares waits. |

A parameter of type `Identity` keeps `unsubscribe` synchronous. The benchmark's `accept` now takes a `Ref`, and makes the same three trips as it did with a `Promise`.

## Rings of promises

Hop counts broke any chain of 128, and a job that went back and forth between two shared services reached that in round 22. A larger limit only moves the round.
Mitchell and Merritt's labels find a ring exactly, with one frame each time that a promise comes to wait for another.

Without the count, a stranger could build an endless chain behind one kept reference, at 250 uncharged bytes a step. An honest node resolves a promise to at most one other, so a third is now a violation.

## What was given up

The order of a hand-off covers the giver's reference and those that had settled on the same object. It no longer covers a promise that will turn out to be that object, since nobody can know that in time.
