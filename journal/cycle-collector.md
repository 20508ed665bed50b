# Collecting cycles within a node

## The problem

Only cycles across peers may leak. With counting alone, the tests that drop a ring of 1, 2 or 100,000 objects
inside one peer failed: nothing was freed. A collector has to find such rings within 60 s, must never free a live
object, must not stall turns, and must cost nothing for objects that hold no references. References are plain `Arc`s
that any thread may clone or drop, so there is no root set and no moment at which the world stands still.

## Seeing an object's references

| Option | Outcome |
|---|---|
| Require `#[derive(Trace)]` on every object | Not built. Every object and every field type pays in annotations for a rare case. |
| An optional derive | Not built. Forgetting it leaks in silence. |
| An optional derive that the compiler demands when needed | Chosen. |

Stable Rust has no auto trait of our own, so `Ref` opts out of two standard ones, and a type without `Trace` must
have both. The first plan was `UnwindSafe` alone, but `std::sync::Mutex<T>` has it for any `T`, and
`Mutex<Vec<Ref<_>>>` is what an object with async `&self` methods holds. `Unpin` sees through a mutex but not a
`Box`. Together they missed a mutex around a `Box`, a `BTreeMap`, a `Table` or a `Promise`, an `Arc` around a mutex, and
channels, all of which leaked in silence.

`Send` sees through all of those, but a `Ref` has to be `Send`. It can still lack it in one place: its impl depends on an
associated type, and a `where` clause on that type hides the real impl inside one function. The macros write such a
function for each type that has no `Trace`, and ask there. That replaced `Unpin`. `UnwindSafe` stays, to turn away
closures and trait objects, whose contents no trait can see; one behind a `std` mutex still passes. The price is a needless
error for some fields, answered by `#[trace(skip)]`.

The derive also walked any type spelled `HashMap` or `BTreeMap` with `.iter()`. A persistent map shares its entries
among clones, so that could have counted one reference twice and collected a live object. Only the standard maps are walked now.

## Deciding what is garbage

Trial deletion, in jobs of 64 objects: record the edges, then read the counts. An object whose count is its number of
recorded edges is held only by other objects. Locking a whole candidate set would make that exact, but would stall every
turn on it. Instead, four rules keep the verdict right while turns go on. Each was taken out once, and a test in
`crates/grano/tests/api/collector.rs` failed:

| Rule | Without it |
|---|---|
| A turn marks its object live for the pass | A lone holder walks from an object not yet counted to one already counted. |
| So does upgrading a weak pointer | Opening a ticket revives a ring that is then emptied. |
| Gates and resolved promises are counted before what they wrap | A holder swaps the wrapper for the object, with no turn. |
| An object that has died counts as live | Its stale edge cancels a real holder's count. |

The first three tests missed the last rule, and the fourth was written for it. The test with real threads caught none of
the four; stepping one job at a time did.

Holding the candidates strongly during a pass would have made the last rule unnecessary. But it delays ordinary
freeing, and an acyclic object dropped in mid-pass would be emptied together with the objects that its destructor calls.

## Cost

One thread of a busy 32-core machine, release build, a single run each, so these are rough:

| 1,000,000 objects that can hold references | One pass | Longest job |
|---|---|---|
| None holds a local object, first pass | 140 ms | 5.6 ms |
| The same, later passes | under 1 µs | |
| One live ring | 175 ms | 6.3 ms |
| One dead ring, freeing included | 273 ms | 26 ms |

The second row is the effect of dormancy: an object with no edge that could be part of a cycle leaves the list until its next turn.
Without that, 6 million idle documents would cost about 0.8 s in every pass. Passes are 10 s apart, or less where a dead
holder's exports leave less of the 60 s; at a fixed 10 s, cycles outlived the bound under the longest timing. An object whose type
holds no references pays one load in each turn. The longest jobs were not broken down. The pass frees and grows its
tables in one piece, and the machine was shared.
