# 13.6 Cycles within a node leak through shared state and closures

**Found by** a model comparing the documents with the brief.

**How it shows.** An object keeps a reference to itself in a `#[trace(skip)]` `Arc`, and is never freed.

**Cause.** The collector is not shown that reference, and so counts it as one from outside.

**Why it is not fixed.** Take two programs. In one, the object alone holds the `Arc`. In the other, a sleeping task holds it too, and will call the object
in an hour. The reference has the same count in both, and no turn touches it. Only the `Arc`'s own count differs, and the field is skipped. So a collector that frees the
first object breaks the second, against the promise that nothing held is reclaimed.

| Option | Why not |
|---|---|
| Trace an `Arc` that has one owner | It is safe, but a program uses an `Arc` in order to share it. The task, closure or channel that shares it is opaque, so the count never adds up. |
| Scan the object's memory for references | It cannot tell a live field from a moved-out one, and Rust gives no way to follow a closure's or a channel's pointers. One stale word would free a live object. |
| Refuse it at compile time | That is done, and `#[trace(skip)]` is the way out. Without one, no object could own a channel or a callback. |
| Also refuse a closure behind a `std` lock | `Mutex<Box<dyn Fn() + Send>>` has every auto trait that `Mutex<u64>` has. See [cycle-collector.md](../cycle-collector.md). |

**Test.** The expected failure `cycle_through_shared_state.rs`.
