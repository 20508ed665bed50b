# 6.30: a guarded argument on a promise was refused needlessly

**Found by** the simulator: `simulate --membranes --replay 5619`, and 48242. It came with [the rule on passing on](6.4-revoked-viewer-hears.md).

**How it shows.** A peer passes a reference that came in through a share, in a message on a promise. In seed 5619 the promise settles on one of that peer's own objects, where the argument is allowed, and yet it arrives broken with `Invalid`. In 48242 the call fails with that error. Nothing leaks.

**Cause.** Two, although the first guess was one.

- While its target is unknown, the argument goes ahead as a promise that may not settle on anything guarded. When the other node declined the message, it came back with that stand-in.
- In 48242 the argument could not be restored, since its host had been removed. So it stayed guarded, and failed the call.

**Fix.** A message that comes back gets its own arguments again. A guarded argument whose object is out of reach goes as a broken reference.
Not piping such messages would be simpler, but costs `open(ticket).put(..)` a round trip.

The model no longer allows a refusal at the sender's own object. It takes `Invalid` only with this error's text, and only for the argument that was at fault or a call that did not run.

**Test.** `what_came_in_may_go_on_a_promise_that_settles_at_its_holder`, and for the second `a_dead_reference_that_came_in_fails_no_call`.
