# 6.932: a saved listener missed its first notice after its sharer had restarted

**Found by** a model testing roles and logins.

**How it showed.** Eight seconds after a planned restart of the sharer's node, the first call on the saved listener failed as not delivered.

**Cause.** `get` reused the cached reference while it showed no failure, and a broken guard shows none until somebody has started its fence.

**Fix.** `get` starts the fence, and gives a promise that opens the reference again behind it. Only dropping the cached one would let new calls pass old ones.

**Test.** `a_saved_listener_gets_its_first_notice_after_its_sharer_has_restarted`, in `access/listeners.rs`.

**Cost.** None.
