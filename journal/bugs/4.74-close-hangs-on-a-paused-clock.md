# 4.74: closing a node could hang on a paused clock

**Found by** the seeded test of restores, in two of its first 61 runs.

**How it showed.** A tenant had moved away, and `close` on her former home never returned.

**Cause.** A stop polls until what departed tenants had sent is delivered. It did so inside blocking work, during which tokio never moves a paused clock.

**Fix.** That wait is outside the blocking work.

**Test.** `grano/tests/restore_model`.
