# 7.5 Results that hid a failure

**Found by** a model that wrote programs as a user would. The fixes are carried over from 832e36d.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `desk.create().await` gave `Ok`, though the store behind the desk refused. | Awaiting stopped at the method's own answer, which was another promise. | It goes on through every promise but a hand-off, which would cost a round trip. | `cases/awaited_failure.rs` |
| `Ref::failure` was `None` after `broken()` had completed. | Only the watcher heard of a remote revocation. | What it hears is kept beside the import's row. | `cases/failure_after_broken.rs` |

**Cost.** A program that awaits a returned promise, and only then causes it to be settled, now waits for ever. It must use the promise without awaiting it.
