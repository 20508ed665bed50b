# 7.43: after a takeover, forwards pass lost ones

**Found by** a model checking clients' records against the promises.

**How it showed.** A client sent 1 to 56 through a facet, whose target's home was paused for 6.5 s. The target saved 1, and 16 to 55.

**Cause.** `Trail::ahead_of` makes a forward wait for an older route only if that has failed, may be the same object, or may have been replaced by a `&mut self` method. A saved reference replaces its route within a `&self` method, and the keeper's instance has a new identity. That the old route fails only later is inferred from timings.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/forward_passes_lost_message.rs`.
