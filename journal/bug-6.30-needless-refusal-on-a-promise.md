# 6.30: a guarded argument on a promise can be refused needlessly

**Open.** Found by the simulator: `simulate --membranes --replay 5619`, and 48242. It came with [the rule on passing on](bug-6.4-revoked-viewer-hears.md).

**How it shows.** A peer passes a reference that came in through a share, in a message on a promise. In seed 5619 the promise settles on one of that peer's own objects, where the argument is allowed, and yet it arrives broken with `Invalid`. In 48242 the call fails with that error. Nothing leaks.

**Likely cause,** from reading the first trace only. While its target is unknown, the argument is replaced by a promise. That is then piped to another node, and such a promise may not come back guarded. The model allows for this only where the program's own argument was a promise, and has been left strict.
