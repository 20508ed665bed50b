# 6.57: a save that meets a takeover is `Invalid`

**Found by** a model checking clients' records against the promises.

**How it showed.** `Ref::save` was called while the object's home was paused for 6.5 s. It said that the host could not bring the object back by a key.

**Cause.** `offer` waits for the next term, and then compares the old instance's identity with the new one's, without looking whether the reference has broken.

**Fix.** If they differ and the reference has failed, `offer` gives that failure.

**Test.** `a_save_that_meets_a_takeover_fails_as_a_break`.
