# 6.57: a save that meets a takeover is `Invalid`

**Found by** a model checking clients' records against the promises.

**How it showed.** `Ref::save` was called while the object's home was paused for 6.5 s. It said that the host could not bring the object back by a key.

**Cause.** `offer` waits for the next term, and then compares the old instance's identity with the new one's, without looking whether the reference has broken.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/save_across_takeover.rs`.
