# A call that would never run kept its place and its room

Models writing programs as users found it. A revoked bot's write waited for a method that was waiting for the bot, and the document was stuck for good. Calls that had timed out on a promise got later ones refused.

A message was judged only when its object was free for it, and one on a promise only when that resolved.

Each tick now sweeps a slice of each peer's backlogs (`sweep.rs`), and a promise drops its withdrawn calls when it is sent another. `tests/api/withdrawn.rs` shows both.
Waking the backlog from each cause instead would need a way to it from every gate, deadline and cancellation.

Cost: a dead call leaves within a tick, and later if its peer has more than 32 busy objects.
