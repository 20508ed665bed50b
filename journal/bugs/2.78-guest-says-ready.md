# 2.78: a guest that nobody can reach says that it is ready

**Found by** a model testing the core under faults.

**How it showed.** After its relay's tenant had moved, or its UDP had been blocked, a guest's tickets no longer opened. Its `/readyz` still succeeded.

**Cause.** By reading, `stay` reports success once it is attached, and then only waits for a break. It follows the move to a node that its tickets do not name.

**It is open.** Its expected failure is `grano-known-issues/scripts/unreachable_guest_says_ready.py`.
