# 11.40: a large OCapN argument aborts its session

**Found by** a model testing the clients and connectors.

**How it showed.** An argument of 17 MiB, or of 70 levels, got `op:abort`. The manual says that it fails one call.

**Cause.** The limits are applied while the frame is read, before the call is known.

**It is open.** Its expected failure is `grano-known-issues/scripts/ocapn_large_value_ends_session.py`.
