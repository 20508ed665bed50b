# 7.5 Results that hid a failure

**Found by** a model that wrote programs as a user would. The fixes are carried over from 832e36d.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `desk.create().await` gave `Ok`, though the store behind the desk refused. | Awaiting stopped at the method's own answer, which was another promise. | It goes on through every promise but a hand-off, which would cost a round trip. | `cases/awaited_failure.rs` |
| `Ref::failure` was `None` after `broken()` had completed. | Only the watcher heard of a remote revocation. | What it hears is kept beside the import's row. | `cases/failure_after_broken.rs` |

**Cost.** A program that awaits a returned promise, and only then causes it to be settled, now waits for ever. It must use the promise without awaiting it.

**Still open.** Two `Value`s that hold one object compare unequal while a hand-off of it is pending. Its certificate names the object, but only the host's word makes that an identity, so trusting it would let a giver forge equality.
`==` cannot wait or say that it does not know. The fix in 832e36d replaces it with `Value::equals`, which breaks every program that compares values. It has not been carried over.
