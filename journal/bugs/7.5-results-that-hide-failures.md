# 7.5 Results that hid a failure

**Found by** a model that wrote programs as a user would. The fixes are carried over from 832e36d.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `desk.create().await` gave `Ok`, though the store behind the desk refused. | Awaiting stopped at the method's own answer, which was another promise. | It goes on through every promise but a hand-off, which would cost a round trip. | `cases/awaited_failure.rs` |
| `Ref::failure` was `None` after `broken()` had completed. | Only the watcher heard of a remote revocation. | What it hears is kept beside the import's row. | `cases/failure_after_broken.rs` |

**Cost.** A program that awaits a returned promise, and only then causes it to be settled, now waits for ever. It must use the promise without awaiting it.

## Equal values that were unequal

Two `Value`s that held one object compared unequal while a hand-off of it was pending. Its certificate names the object, but only the host's word makes that
an identity, so trusting it would let a giver forge equality. No message waits for its arguments, and `==` can neither wait nor say that it does not know.

**Fix.** `Value::equals`, from 832e36d, says `None` then, and `==` panics with a pointer to it, which fails the call. 832e36d removed `==`. That breaks every
program that compares plain data, which is most of its use, so it stays. A difference anywhere else in the values still gives `false`.

**Cost.** A method that compares an unsettled reference with `==` now fails, also where `false` would have been right.

**Test.** `fidelity/calls.rs`: `values_that_may_hold_one_object_are_not_said_to_differ`.
